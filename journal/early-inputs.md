# Sending inputs before their task is ready

In the [full nightly build](nightly-build.md), the link with 17,000 inputs started 29 s after its last
producer, and the other links after a median of 11.8 s. Their 1.6 TB of inputs crossed the network once as
replicas, and most of it presumably again as fetches, between machines that were limited by CPU time.

All figures below are from six cores of a shared 32-core VM with a busy disk, over loopback. Each comparison
switches one change in one build, alternated three times. Loopback has neither the round trips nor the slow
first packets of separate machines.

## Wide tasks

Seconds from the last producer's end to the start of a command with 17,000 inputs of 100 kB. That producer
sleeps for 4 or 5 s after the others.

| Change | Workers | Without | With | Kept |
| --- | --- | --- | --- | --- |
| Prefetch | 64 on 16 machine IDs | 5.9, 5.0, 4.9 | 1.5, 1.7, 1.6 | yes |
| Proxies pipeline their requests; no prefetch | The same | 5.2, 3.9, 5.0 | 5.9, 5.0, 4.9 | yes, see below |
| Verification on four threads | 8 | 2.4, 3.1, 2.5 | 1.6, 2.2, 2.9 | yes |
| `unlink` instead of `lstat` before each link, to save an exception | 8 | 1.5, 1.6, 1.4 | 1.6, 2.2, 2.9 | no |

- Of the remaining 1.6 s, verification takes 0.3 s and creating the links 0.85 s. The other rows include the
  rejected `unlink`. Prefetched blobs are hashed again, because they can be damaged while they wait.
- The prefetch raised the worker's peak memory from about 162 MiB to 174 to 185, and it reached 196 with 8 workers.
- Pipelining **gained nothing here**, where a proxy has four holders. It stays because at full size a proxy has
  45, and would wait for a round trip to each in turn. That is reasoning, as is keeping the proxy groups from one
  batch to the next so that their connections are reused.
- The leader polls immutable views. A listener on the control thread would react sooner, but would work per input.
- Sending all 17,000 replicas to the consumer was rejected: 2,000 workers would connect to one, and every save
  would depend on it.
- The first measurements showed half of the gain. A local cluster divides the disk quota among its workers, and
  half of the prefetched blobs had been evicted. A worker now refuses a batch that does not fit in its quota beside
  the task's earlier batches, whose size the leader sends. Comparing with the free part of the quota would instead end
  all prefetching once the cache is full, which is its normal state.

## Replicas at the consumer

`nightly --scale 0.008 --size-scale 0.25 --time-scale 0.05 --duration-estimates` (6 GB) on 32 workers with 8 machine
IDs. Each row adds to the one above. A compilation overlapped the third round.

| Change | Bytes received per byte produced | TCP segments per MB | Worker CPU, ms per MB | Wall, s |
| --- | --- | --- | --- | --- |
| Before; one run | 1.72 | | 14.5 | 22.5 |
| Tasks wait for the machines that hold their inputs; the changes of the next sections | 1.36, 1.33, 1.33 | 33.5, 33.6, 33.8 | 16.3, 15.7, 14.9 | 25.7, 23.8, 38.7 |
| The replica goes to the consumer's planned worker | 1.30, 1.24, 1.20 | 33.2, 33.2, 33.8 | 15.3, 13.7, 15.1 | 23.6, 21.6, 26.1 |
| TLS encrypts a whole frame into one buffer | 1.27, 1.15, 1.26 | 28.5, 28.3, 28.4 | 15.0, 13.8, 13.5 | 23.4, 22.0, 22.3 |

Traffic fell, but against the first row neither CPU time nor wall time did: a byte on loopback is cheap. With eight
machines, an input is local by chance a quarter of the time, so the third row should gain more on 500. Directed
replicas without the scheduler's waiting gave 1.69 in one run. `strace` had shown writes of 48 KiB, which the last row
made 256 KiB or more.

## What a byte costs

| Work per byte produced | Now | Minimum |
| --- | --- | --- |
| Sent, and written by the receiver | 1.2 to 1.3 | 1.1: the replica, and each library to each machine |
| Hashed, counted from the code and the timeline | 3.3 | 3.3: producer, replica, and 1.3 for verified inputs |

The suspected excess did not exist: workers of one machine already link to each other's large blobs, a hot blob
reaches each machine once, and an input is hashed once per attempt.

`perf` on six workers, with `nightly --scale 0.002 --time-scale 0.01` (6 GB), attributes 23% of worker CPU time to
SHA-256, 22% to clearing new pages, and 24% to the network thread. Seconds in the data threads, without page clearing:

| Variant | Seconds | Kept |
| --- | --- | --- |
| Stripes write concurrently | 47.3, 37.8, 46.1, of which 4.1, 3.0, 4.5 spinning on the inode's lock | no |
| Stripes take a Java lock; the rows below each add to this one | 38.6, 41.7, 38.1 | yes |
| A copy yields every 2 MiB instead of every 2 ms | 37.0, 40.1, 42.8 | no |
| TLS buffers of 512 KiB | 42.6, 40.8, 38.7 | as whole frames, for the fewer packets |

A checksum instead of SHA-256 for stored inputs would save an estimated 6% of worker CPU time. It was not built,
because it is a weaker check.

## Not timed

These need slow links or little memory. Tests cover the behaviour of the first two.

- A busy worker refuses to forward stripes. Forwarding helps at the idle end of a run, and doubles the cost of a byte before that.
- A replica that arrives five times slower than the producer's others is abandoned once.
- A replica stays in the page cache if a task depends on it.
