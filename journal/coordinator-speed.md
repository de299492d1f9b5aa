# The coordinator at 2,000 and 10,000 workers

All figures are with simulated workers, which share 32 vCPUs with the three replicas. Each column is a single run of
`benchmarks/run coordinator`, not three alternating ones, so only large differences mean anything.

## Problem

The first run froze 30,000 tasks quickly enough. But a ten-task run that was paused in a loop beside it waited up to 1.5 s, and the
leader's resident memory was 3.5 GiB for less than 0.5 GiB of live data.

| 2,000 workers, 30,000 tasks | First run | Code changes | Code changes and JVM options |
| --- | --- | --- | --- |
| Freeze, p50 | 56 ms | 46 ms | 30 ms |
| First freeze | 226 ms | 282 ms | 119 ms |
| Freeze with the leader killed, two samples | 1,247, 1,554 ms | 1,204, 2,310 ms | 526, 723 ms |
| Completions per second, median of five builds | 11,600 | 14,200 | 24,100 |
| Other run's slowest command during the submission | 1,527 ms | 402 ms | 238 ms |
| The same during builds, p99 / maximum | 400 / 1,371 ms | 222 / 776 ms | 155 / 693 ms |
| Peak resident memory | 3,530 MiB | 2,095 MiB | 1,448 MiB |
| Time that the vCPUs waited for their host | 33 s | 384 s | 238 s |

The host was contended in the last two runs, most in the middle one, which therefore understates the code changes and overstates
the options. A later run, with 545 s of waiting, reached only 14,700 completions per second, so that gain is uncertain.

## Code changes

They were not timed one by one. The shares are of the control thread's samples before the change.

| Finding | Change |
| --- | --- |
| No single action was the stall. A pause passes the control queue about ten times, and the scheduler filled that queue with 30,000 assignments and their consequences. Limiting each pass to 256 placements had not limited that. | At most 512 uncommitted assignments |
| Each specification call visited the control thread twice. | Attempts share one recent view |
| Rebuilding each worker's placements from task states: 46% during pauses | They are stored, and copied on write |
| The JDK's scheduled executor sorts every action into its timer heap: 9% during builds | Netty's executor |
| Checking all workers for lateness every 20 ms: 9% during pauses | The check stops at the threshold |
| Creating a run visited every task's plan six times. | The graph is indexed as its chunks are staged |
| A new leader formed new relay groups, so every worker made a TLS handshake during the failover. | Groups follow the order of registration |
| A follower has never executed the leader's code. | An in-memory warm-up: 1 s at start, and 2.5 s more once 64 workers connect. The run that would have isolated its gain timed out. |
| A restart read the counters of all 2,000 superseded receivers, although a discarded range needs only the sender's. | It reads one end of each channel |

## The warm-up by itself

Commit f8edab2d alternated three times with a copy that never starts `ProtocolWarmUp`, each on a new cluster with
[2,000 simulated workers](../docs/reference/performance.md#simulated-workers). Times are in milliseconds.

| Figure | With the warm-up | Without |
| --- | --- | --- |
| First freeze of the 30,000 tasks | 150, 153, 122 | 151, 190, 151 |
| Freeze, p50 of 100 | 43, 32, 33 | 34, 34, 31 |
| Freeze, p99 | 69, 61, 56 | 72, 68, 61 |
| Freeze with the leader killed, first failover | 517, 482, 461 | 747, 763, 684 |
| The same, second failover | 338, 364, 328 | 622, 562, 584 |
| Other run's slowest command during the submission | 219, 167, 204 | 346, 332, 309 |
| The same during the cancellation | 197, 129, 159 | 364, 386, 440 |
| The same during builds | 169, 140, 142 | 114, 119, 114 |
| Completions per second, first build | 16,400, 17,200, 19,000 | 17,800, 16,800, 15,700 |

The first freeze gains nothing certain, though the small run's pauses precede it on both sides. The warm-up stays, because it takes
250 ms off a failover and 130 to 230 ms off the stalls of the first submission and cancellation. The slowest command during builds is
worse with it. Two earlier runs on another machine had 19,500 and 20,300 completions per second in the first build, and stalls of 105
to 136 ms. They were not alternated with these, so a regression is neither shown nor excluded.

## JVM options

The profile was flat, with its samples on the first access to an object, which suggested cache and TLB misses. The options are
huge pages, compressed references (a heap limit of half of 125 GB had turned them off), a young generation of at most 192 MB,
promotion after one collection, and less eager heap growth. They were measured together. ZGC and Shenandoah were not measured.

The first profile had no samples at all: SOFAJRaft installs a handler for SIGUSR2, with which the JVM suspends threads. The launcher
now gives the JVM another signal.

## 10,000 workers

The first attempt ran the leader out of its 20,000 file descriptors, and it halted when it could not store a vote. It held three per
worker: control, the worker's calls, and its own audit of pins. The last kind is now limited to 4,096, and the measurement omits the second.

In the second attempt, on a machine with a load average above 100, one lost leadership led to three more terms and a freeze of
20 s. Raft's connections shared four event loops with the workers, so a new leader's 10,000 session offers could queue ahead of its
heartbeats. Raft now has its own event loop. The next run had no freeze above 1.2 s, but it ran on a quieter machine and without a
failover, so it does not prove that cause.

That run, with version 0.1.0, had a p50 of 161 ms, a p99 of 481 ms and a peak of 2,817 MiB. One run at commit 420675c3 had 122 ms,
225 ms and 1,796 MiB. The cancellation still delays another run by over 2 s. With specification calls, 7,500 workers took 19,240
descriptors, so 10,000 would need about 24,200 and were not tried.

## Flat against relayed broadcast

At 2,000 workers the median freeze was 36 ms flat and 35 ms relayed, and p99 was 76 and 132 ms, the latter on a more contended host.
On loopback the relays compete with the leader for cores, so this cannot choose the default.

## What remained

[coordinator-bursts.md](coordinator-bursts.md) continues from here.

- 45,000 completions per second leave the control thread 22 µs per task. Placing several tasks on a worker at once would save
  frames, but would put the longest tasks on the same workers, so it was not built. Serializing frames and log entries is about a
  fifth of the thread's time and could move to another.
- A cancellation supersedes every live attempt in one record, which delays other runs by 0.5 to 0.7 s at 30,000 tasks.
