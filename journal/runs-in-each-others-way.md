# Keeping one run out of another's way

All figures are **simulated**: three real replicas and 2,000 simulated workers on eight saturated cores of a shared machine, without start-up caches.
A ten-task run is paused and resumed in a loop, and its commands are timed. Each figure is one run unless stated, so small differences mean nothing.

## A run of 500,000 tasks

The slowest command of the small run, in ms:

| While the large run is | Before | After | What changed it |
| --- | --- | --- | --- |
| Submitted | 559 | 714 | Nothing. The profile shows a collector pause of 272 ms. |
| Executing | 761 | 295 | Readiness in slices, and the lanes |
| Sorted by 100 clients | 1,861 | 48 | Top-k selection and shared reads |
| Restarted at its root | 1,930 | 72 | The fork |
| Resumed after that | 816 | 193 | Readiness in slices |
| Cancelled | 269 | 286 | Nothing |

The restart itself took 3.8 and 3.1 s. Completions per second were 16,400 and 14,200, the second under a profiler.

### Expensive records

| Option | Verdict |
| --- | --- |
| Continuation records, each of which supersedes a slice | The frontier becomes replicated state, and every other record must be right in a half-restarted run. Not built. |
| Rewrite finished tasks lazily, on their next read | The traversal alone visits every task. Not built. |
| Appliers that can yield | Every loop of every applier becomes a state machine. Not built. |
| Apply the record to a copy of the run on another thread | Chosen. No applier and no format changes, and followers check the result by applying in order. |

The copy is restored from a snapshot of the run, which the simulator already compares with the original before every record.
A record for all runs applies the backlogs on the control thread, which costs the old stall when the two coincide. The limit on tasks
in unfinished runs was the only way in which one run's record read another run, so the leader now checks it.
With fences allowed to overtake, 2 of 200 simulator seeds fail.

## 200 runs beside one of 100,000 tasks

| Build | Completions per second | Command, p50 | p99 | Maximum |
| --- | --- | --- | --- | --- |
| One queue | 7,767 | 69 | 332 | 2,459 |
| Lanes and backpressure, first run | 9,418 | 59 | 541 | 2,516 |
| The same, second run | 8,499 | 184 | 4,927 | 4,927 |
| With a fixed share of descriptors for the leader's calls, under a profiler | 5,814 | 71 | 356 | 3,003 |
| With an elastic share, one window for all submissions, slices and forks | 8,770 | 75 | 460 | 774 |

- **The lanes alone showed no gain here.** The queue of 50,000 frames that had been seen with 400 runs on twelve cores did not limit this load. The second run is unexplained.
  In the profiled run, the only command over 1 s came during the 200 submissions, each of which had its own window of chunks.
- An urgent frame takes its worker's earlier frames along, so no rule about their order had to change.
- **A fixed sixteenth of the descriptors for outgoing calls was a mistake.** It was below the number of workers, so each confirmation of outputs opened new TLS connections.
- Caching reads by view was dropped: a busy run never has the same view twice. Requests that wait together share one read instead.

## Loading a snapshot

One replica, 1,000,000 finished tasks in 279 MB, three alternating runs, in seconds:

| | Parse | Index |
| --- | --- | --- |
| One thread | 2.2, 2.2, 2.5 | 2.0, 1.5, 1.8 |
| Parts of 1 MiB on all cores; fewer hashes per task | 1.5, 1.8, 1.8 | 0.9, 1.3, 1.2 |

Before this, restarting all three replicas with 500,000 tasks took 26 s: 6 s until the snapshot was opened, 10 s for it and 10 s for the log.
Each replica's JIT compilers used 26 s of CPU time, so that figure mostly measures the shared cores.

### Snapshots three times as often

300,000 tasks on 1,000 simulated workers, then a restart of all replicas. There were two alternating runs each, while the load of the machine fell from 158 to 52.

| Snapshot after this much log | Log on disk, MB | Restart, s | Completions per second | Leader's CPU time, s |
| --- | --- | --- | --- | --- |
| A third of the last snapshot (first and third run) | 38, 38 | 16.5, 14.6 | 11,048, 13,654 | 78, 74 |
| The size of the last snapshot (second and fourth run) | 71, 71 | 21.9, 15.0 | 8,762, 17,608 | 80, 56 |

The log is half as long. The times follow the machine's load, so they show neither a gain nor a cost, and the comparison needs a quiet machine.

## The next limits

1. The collector: young pauses of 40 to 55 ms, and concurrent marking that takes over half a core per replica.
2. A command passes the control thread's one queue about ten times, each time behind a slice and a committed batch.
3. A cancellation tells every listener about every live attempt in one step.
4. The control thread spends 35 to 70 µs per task, mostly in hash lookups by worker and run.
