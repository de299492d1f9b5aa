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

## After the fourth release

Commit 69ac3ce9 alternated with b67596da on 32 idle cores, with 5,000 **simulated** workers. Each run was `farm --runs 5 --large-tasks 10000 --restart-replicas`, then
`coordinator --scale 2 --pauses 20 --cycles 0 --builds 2`. The host withheld 188 to 356 CPU seconds from the first two old runs and the first new one, and under 10 from the others.

| | 69ac3ce9 | b67596da | Change |
| --- | --- | --- | --- |
| A small run's slowest command while 60,000 live attempts are cancelled, ms | 499, 454, 478 | 149, 90, 73 | Slices |
| The same during builds | 386, 290, 139 | 165, 108, 123 | All |
| Completions per second of one run, the better of two builds | 7,223, 9,668, 11,507 | 10,758, 14,577, 16,069 | The simulated workers, and fewer lookups |
| Restart of all replicas with 210,000 tasks, 75,000 of them live, s | 13.3, 13.9, 11.3 | 14.3, 10.1, 9.5 | Raft's handshakes |

Each of the last two rows' changes was not timed by itself, apart from the profiles below.

### The end of a run

| Option | Verdict |
| --- | --- |
| A fork, as for a restart | It copies the whole run first, and the listeners, which are most of the cost, still hear of every attempt in one step. Not built. |
| Apply everything, and tell the listeners in slices | They would act on state of which they have not heard. Not built. |
| Change the header at once, and each attempt as a step of the run's backlog | Chosen. Every listener has dropped the run by then, and the attempts are independent. |

The scheduler still releases all reservations in one step, and a failure that a verdict or a resume causes is not sliced.
A fence during the slices applies the rest at once.

### One run's rate was a fault of the simulation

`coordinator` cancels 30,000 attempts before its builds. Repair then asks each worker for each attempt's log, which simulated workers could not answer, so every pass repeated all calls and logged each failure.
That was 25% of the CPU time of the leader's virtual threads, and much of its data event loops. Simulated workers now answer, and batch their specification calls as real ones do.
The calls still happen once, one per attempt, beside the first build.

### Where a completion's time goes

The leader's CPU time for 762,000 tasks in 202 runs on 2,000 workers, at 69ac3ce9 on eight loaded cores, from a sampling profiler:

| Threads | Seconds |
| --- | --- |
| Control | 36 |
| Control event loops: TLS and sockets | 39 |
| Specification calls: virtual threads and data event loops | 51 |
| Garbage collection | 39 |
| JIT compilers | 31 |
| Raft, snapshots and storage maintenance | 23 |
| For comparison: the whole leader; each follower; the simulated workers | 289; 102; 254 |

The control thread's profile is flat, and falls on the first access to each object. What had over 2% and no reason to exist is gone: four lookups of each holder, a scan of all workers for each cluster view and each status,
and a cache miss in each comparison of a ready queue. Together they were about a tenth of its samples.

### The restart is mostly TLS handshakes

**A wrong guess:** the time was attributed to loading the state. With a fifth of the tasks, a restart still takes 10 s at 5,000 workers, where 15,000 handshakes meet three cold JVMs.
With 2,000 workers on loaded cores, a replica spent 5.6 s on verifying certificates, 5 s on its event loops and 12 s in its JIT compilers.

The replicas' own handshakes waited in the same queue, and no snapshot is loaded before they have finished. They now have their own threads. In the last two new runs above, the replicas were connected 3 to 5 s after the kill,
a leader was elected after 7 s, and the freeze followed 2 to 3 s later. On eight saturated cores the change showed no gain, in one run each.

Loading 760,000 tasks by itself, on eight cores with two other replicas, cost 2.3 s of CPU time on the control thread, 3.6 s for parsing, 9.4 s for garbage collection (3.4 s of pauses) and 12.5 s in the JIT compilers.
A task is 240 bytes in a snapshot, and 2,300 bytes in 47 objects on the heap. An initial heap of 3 GiB halved the pauses in one run at a load of 140, which is too little evidence for a rule in the launcher.

### The farm on commit 48b5f69a

One run each, on 32 idle cores unless stated.

| Load | Result |
| --- | --- |
| `farm --large-tasks 400000 --restart-replicas`, 5,000 simulated workers | 12,519 completions per second. A small run's command: p50 24, p99 142, maximum 635 ms. Restart of all replicas: 16.0 s. |
| `farm --runs 600 --failover`, 5,000 simulated workers | Cut off after 220 s, including the start of the cluster |
| The same with 2,000 workers, on eight cores at a load of 80 to 130, slightly before that commit | 1,690,701 tasks, none rerun, at 7,506 per second. A command: p99 338, maximum 1,408 ms, and 1,427 ms during the failover. The 600 submissions took 17 s at the median and up to 31 s. Peak memory: 5,329 MiB. |
| `coordinator`, 2,000 simulated workers | 17,751 completions per second at the median of five builds, where the fourth release had 13,251 on another machine |

**The changes above gain nothing measurable in the farm.** Its rate is within the earlier range, and the restart is no faster than the earlier 15.7 s, so the separate threads for Raft's handshakes remain unproven at this size.
The command of 635 ms is worse than any of the three earlier runs, and was not traced.

### The simulation against real workers

`farm --runs 8 --large-tasks 5000 --scale 0.3` with 96 one-slot workers on the same 32 cores, one run each. A real task writes one line.

| | Simulated | Real |
| --- | --- | --- |
| Completions per second | 9,491 | 1,040 |
| CPU time of the leader, and of each follower, for the whole run with its start, s | 93; 47, 49 | 136; 58, 59 |
| A small run's command: p50, maximum, ms | 12, 71 | 48, 261 |
| A short build, idle and saturated, p50, ms | 39, 36 | 125, 124 |

The real workers saturate the machine, so their rate says nothing about the coordinator. The leader needs about 1.5 times the CPU time for the same tasks, in a peak that lasts nine times as long, so the simulated rates are optimistic.
More than 96 real workers were not tried. With 4 real workers on loaded cores, a short build took 677 ms saturated and 108 ms idle, which was not investigated.

## The next limits

1. **Completions.** All processes of the simulation together use about 1 ms of CPU time per task, so 25,000 per second would take 25 of the 32 shared cores. The control thread's 40 µs per task allow no more than that rate either.
   Much more needs the state divided by run, and specifications that travel with their assignments.
2. **The restart.** It exceeds 8 s even with 210,000 tasks. Replicas could refuse workers until Raft has a leader, followers could defer theirs, and certificates could be verified by OpenSSL, as on workers (43% of that work is the JDK's signature check).
   The state's share needs finished runs to stay serialized until they are read, which would also cut the heap and the collector's work to a fraction.
3. **A small run's slowest command.** The likely causes are the collector's pauses, of 17 ms at the median and up to 157 ms on loaded cores, and its two commits, which each wait for earlier batches of up to 50 ms.
4. **Submissions share one window of chunks**, so with 600 at once each waits for most of the others.
