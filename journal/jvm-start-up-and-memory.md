# JVM start-up and memory

The goals are `freezeframe status` in 250 ms and a worker under 100 MiB resident. This is the first round; [jvm-cpu-cost.md](jvm-cpu-cost.md)
reverses its choices of compiler and of when to create caches. All figures are from
one shared 32-core VM, and the command timings were taken at a load average of 68 to 134, so they only compare options.

## Worker

One trial each, idle, 13 s after the start, at a load average of about 15.

| Options | Resident, MiB | Anonymous, MiB | CPU time, s |
| --- | --- | --- | --- |
| Serial collector, 8 MiB young generation, native heap trimming | 102 | 74 | 4.4 |
| + no default trust store, no Netty JFR events or leak detection (not kept) | 101 | 74 | 4.5 |
| + optimizing compiler thresholds times ten | 100 | 73 | 3.4 |
| + ahead-of-time cache without relocation | 102 | 55 | 2.6 |

Before the first trim, at 10 s, a worker holds about 23 MiB more. We expected the cache to lower resident memory. It only
turns private pages into shared ones: three workers that had run a 200 MB workflow were at 105 to 113 MiB resident, with a
proportional set size of 68 to 76 MiB. After 600 MB of outputs they were at 119 to 123 MiB.

`-XX:TieredStopAtLevel=1` starts in 1.5 s of CPU time with the cache. It is not used, because hashing blobs depends on the
optimizing compiler's SHA-256 intrinsics. Young generations of 16 and 24 MiB cost 5 and 14 MiB more and did not shorten the
total pause time of that 600 MB run (339, 362 and 451 ms over three workers, with no full collection).

## Command line

Means of ten runs of `status`:

| Comparison | Wall, s | User CPU, s |
| --- | --- | --- |
| Without and with the ahead-of-time cache | 2.36, 1.77 | 2.95, 2.26 |
| The same with `TieredStopAtLevel=1`, measured later | 1.80, 1.51 | 1.80, 1.40 |

A larger young generation, no cache relocation, and excluding picocli's SQL converters gained nothing. Class initialization
times of one 1.4 s run split as follows: starting the JVM and opening the jars 0.24 s, picocli 0.33 s, reading `client.json`
0.12 s, TLS and HTTP 0.46 s, and decoding the status 0.23 s. A single jar, and code in place of picocli's and Jackson's
reflection, are the next things to try.

Creating the caches takes about 30 s under that load, longer than a rebuild, so the launcher does it only after the first build.
