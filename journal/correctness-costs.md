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

Not measured: separate machines, and large artifacts (now copied, hashed with SHA-256 and replicated after the command).
