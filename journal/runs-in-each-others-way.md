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

## On an idle machine

These are single runs on 32 idle cores, which three replicas with start-up caches share with the **simulated** workers, before the three changes below.

| Load | Result |
| --- | --- |
| `farm --runs 200 --large-tasks 400000 --restart-replicas`, 5,000 workers, 932,281 tasks | 11,350 completions per second. A small run's command: p50 37, p99 551, maximum 818 ms. Restart of all replicas: 15.7 s, with no task rerun. |
| `farm --runs 600`, 5,000 workers, 1,690,701 tasks | Cut off after 240 s, including the start of the cluster |
| `coordinator`, 2,000 workers, three runs | 6,556, 5,990 and 6,164 completions per second, where the third release had over 16,000 |
| `coordinator --scale 2.7`, 10,000 workers, 81,000 live tasks | Freeze: p50 112, p99 260, maximum 442 ms |

Profiles on eight loaded cores with 1,000 workers found three causes.

| Finding | Change |
| --- | --- |
| The 22 longest stalls of the control thread, of 60 to 120 ms, were all the search for deadlocks. While any run has channels, it sorted all workers for each ready queue of every run, once a second. That grows with workers times runs. | Equal requirements share one search, a task without memory needs none, and one task needs no order. The search is gone from the next profile. |
| A build of 30,000 tasks ended 2.7 s after its last task, which was half of its time. The confirmation of outputs searched a link's 17,000 inputs once for each producer. The first guess, handshakes with the holders, was wrong. | An index of the inputs by producer |
| A command passed the control thread's queue about ten times. | Its steps have an urgent queue. Only the two commits wait in the ordinary one, since the log's order binds them. After 16 urgent actions another has its turn, so that debuggers cannot starve leases. |

On the loaded cores the leader's I/O threads waited for a CPU six times as long as they ran, so those runs cannot show what the urgent queue gains: p50 67 and 54 ms, p99 387 and 317 ms, and 10,843 and 8,480 completions per second, one run each.

### After the changes

The same `farm` load on another machine with 32 cores, in alternating runs. Both sides have the first two changes. The host withheld hundreds of CPU seconds in the first pair, about 100 in the second and almost none in the third.

| | Without the urgent queue | With it |
| --- | --- | --- |
| A small run's command, p50, ms | 58, 41, 34 | 31, 25, 21 |
| p99 | 306, 200, 204 | 140, 137, 113 |
| Maximum | 792, 639, 392 | 312, 290, 194 |
| Completions per second | 9,682, 11,522, 14,977 | 10,248, 11,683, 14,756 |

The urgent queue halves the slowest command and costs no throughput. The first two changes were not timed apart, and only against the other machine: the p99 fell from 551 ms, and `coordinator`, which has one run and so few deadlock searches,
rose from about 6,200 to 13,251 completions per second in one run. That is still below the third release, and the rest of the gap has not been profiled.

**A wrong guess:** the search for deadlocks was expected to limit the farm's throughput, which hardly changed. The host's contention hides any small gain. `farm --runs 600` was cut off again, after 210 s on the contended host, which at 10,000 completions per second it would need.

With four real workers, `submit --submissions 3` took 1,056 ms at the median and at most 2,150 ms until the first task started.

### The restart

One replica with 960,000 tasks, a snapshot of 220 MB and 123 MB of log on disk took 13.7 s until it led, at a load of 290. Its profile is flat: 3.1 s of collection pauses, 3.1 s of CPU time on the control thread (a quarter for the snapshot's indexes, the rest for the log),
4.6 s for parsing on all cores, 1.5 s for reading the log and 1 s for the start. A heap of 4 GiB with a young generation of up to 1 GiB cut the pauses to 1.9 s, and took 12.8 s. It was not kept, since young pauses would grow and delay freezes.

## The next limits

1. The control thread spends 37 to 50 µs per task on loaded cores, with no method above 4%, mostly in hash lookups by worker and run. Much more needs the state divided by run.
2. A restart parses and indexes every finished task. 8 s needs finished runs to stay serialized until they are read, and a replay in parallel by run.
3. The collector: pauses of 17 ms at the median and up to 157 ms on loaded cores, and concurrent marking that takes over half as much CPU time as the control thread.
4. A command's two commits each wait for the earlier batches, one of which can take 50 ms.
5. A cancellation tells every listener about every live attempt in one step, which delayed another run by 460 ms at 81,000 attempts.
