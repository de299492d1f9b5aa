# What the correctness fixes cost

897d5b6f against e7f0f6b4, on one otherwise idle 32-core machine with a local cluster of 8 workers. Medians and ranges of three alternating runs of
`benchmarks/run all-live --scale 0.004 --pauses 100 --cycles 10` (120 tasks) and `benchmarks/run nightly --scale 0.01 --size-scale 0.01`.

| Figure | 897d5b6f | e7f0f6b4 |
| --- | --- | --- |
| Freeze, p50 in ms | 17.5 (15.7-17.6) | 36.9 (36.6-37.2) |
| Freeze, p99 in ms | 31.7 (29.1-37.4) | 71.0 (64.7-74.4) |
| Debug cycle, p50 in ms | 71.8 (64.5-73.7) | 97.8 (97.2-107.9) |
| Nightly build in s | 63.5 (63.4-64.2) | 63.3 (63.2-63.7) |

A repetition gave ratios of 2.07, 2.29, 1.25 and 1.00. About 20 ms of a freeze are in the recording phase, which now waits for the cut's
backup. On a loaded machine, a task with 2,000 threads froze in 0.5-1.4 s instead of 0.2-0.4 s.

The same comparison with 7470296d, and with `freezeframe ninja` on 1,000 generated C files of two lines and one archive:

| Figure | 897d5b6f | 7470296d |
| --- | --- | --- |
| Freeze, p50 in ms | 17.6 (16.7-18.4) | 36.7 (36.2-37.0) |
| Freeze, p99 in ms | 32.0 (31.0-34.7) | 62.9 (62.3-63.0) |
| Clean Ninja build in s | 6.2 (6.1-6.5) | 6.0 (5.6-6.0) |
| After an edit of one file, in s | 2.4 (2.3-2.5) | 2.4 (2.4-2.4) |
| With nothing to do, in s | 0.30 (0.30-0.32) | 0.31 (0.31-0.32) |
| CPU time of all of it, in s | 256 (248-257) | 314 (313-315) |

From 73938d50 to d67c78b5, the freeze's p50 went from 38.2 to 36.8 ms and its p99 from 64.7 to 63.5 ms, which is no measurable change.

With c0c28d9a, 60 pauses, and a chain of four tasks that pass on three files of 1 GB, which are now copied, hashed with SHA-256 and replicated after the command:

| Figure | 897d5b6f | c0c28d9a |
| --- | --- | --- |
| Freeze, p50 in ms | 19.0 (17.6-19.2) | 41.5 (39.1-49.5) |
| Freeze, maximum in ms | 38.0 (37.7-47.0) | 94.4 (86.0-99.2) |
| The chain in s | 10.3 (9.9-18.5) | 14.3 (13.2-17.7) |
| CPU time of all of it, in s | 136 (135-159) | 192 (185-214) |

The first run of each commit was the slowest, so the chain's ranges overlap.

Single observations on a loaded machine, against d67c78b5:

- With `--sandbox none`, the sync before each save took 200 small tasks from 2.8-4.0 s to 5.1-6.3 s.
- An unobservable edge that reads a host file of 8 GiB now hashes it, and took 26 s instead of 2 s.
- A pause during an unprivileged rename of 15,000 files froze after about 3 s instead of 0.1 s.

Not measured: separate machines.
