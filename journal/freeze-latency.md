# Where a freeze spends its time on a small machine

## Problem and method

At 2,000 workers a freeze took 112 ms at p50 and 227 ms at p99 ([freeze-at-scale.md](freeze-at-scale.md)), most of it on the slowest
machine. These experiments used six of the same two-core virtual machines, each with ten workers and 150 tasks, with relays forced on
and three coordinators on a seventh. Six machines have a much shorter tail than 200. Times are in milliseconds.

```sh
benchmarks/run all-live --scale 0.03 --pauses 200 --interval-ms 100 --idle-s 15 --clock-tolerance-ms 10
```

| Three alternating runs | Before (542e69b) | After |
| --- | --- | --- |
| p50 | 57, 55, 55 | 49, 48, 46 |
| p50 from the pause's commit to the last acknowledgement | 44, 42, 42 | 35, 34, 32 |
| p99 | 115, 139, 101 | 100, 110, 146 |
| First pause, 15 s after the tasks have started | 145, 174, 185 | 105, 219, 248 |
| First pause after 45 s, in three separate runs | 158 | 120, 107 |
| Full collections, on 60 workers | 9, 6, 18 | 0, 0, 0 |

The median improved, and these runs show no gain at p99. "After" also contains unrelated changes of the same hour.

## What the profile shows

A pause and a resume cost a worker about 2.2 ms on its control thread and 2 ms on its supervisor, and a relay 5 ms more. Both cores
are busy for some 20 ms of each freeze. The Java profile is flat, which suggests cache and TLB misses. The largest single item is the
kernel's formatting of `stat` files.

Sampling both CPUs every millisecond showed what six slow pauses had in common. One machine lost 10 to 20 ms at a time to its host
or to a kernel thread, and its spinning tasks kept a CPU well into the freeze. Another machine was meanwhile idle for up to 40 ms
between two bursts of stops, apparently waiting for a relay on the first.

## Changes, each by itself

Unless stated, the figure is the p50 until the last acknowledgement, with `--zipf-exponent 2 --message-rate 3`. Switches inside the
worker rotated every three seconds on one cluster, for 75 to 115 pauses each. Differences under 2 ms are noise.

| Change | Effect | Kept |
| --- | --- | --- |
| One relay group per machine | 41 to 33, on two clusters; the second also had huge pages and a relay that serves itself last | yes |
| Normal priority with the signal, not at the first poll | 41 to 42 | yes, for the combination |
| First poll after 3 ms, not 0.5 | 41 to 44; 33 to 35 | yes, for the combination |
| Both | 41 to 38; 33 to 31. The slowest task's confirmation: 26 to 21; 22 to 19 | yes |
| Stops reported once per poll round, and counters copied when a cut is first read | 42 to 41; 34 to 33 | yes |
| A relay gathers reports for 20 ms, not 5 | 33 to 30; meant to save the leader frames at scale | yes |
| `-XX:SweeperThreshold=100` | No more full collections, which took 34 to 184 | yes |
| `-XX:+UseTransparentHugePages` | About 7% less CPU time on both threads, 3 MiB more resident | yes |
| `ControllerWarmUp` | Within noise; 210 to 300 methods are still compiled during the first 13 pauses | yes, with the next |
| `-XX:Tier3LoadFeedback`, `-XX:TieredCompileTaskTimeout` | 34 to 65 such methods; 0.35 s more CPU time at start-up and 3 MiB more resident | yes |
| `SCHED_BATCH`, other nice values or `SCHED_FIFO` for the worker's threads, default traffic | The safepoint's p99 fell from 27 to between 1 and 14; the p50 of the whole stayed at 32 to 35 | no |
| Less inlining; more inlining | 15% more CPU time on the control thread; within noise | no |

Groups per machine gain nothing with one worker per machine. Such workers share groups as before, and a slow relay still delays them.

The priority is raised after the signal. Raising it before, as the rows above did, was 2 ms faster, but a process could then fork a
child that keeps it.

The JVM collects the whole heap once its code cache has grown by 15% of the reserve, which is 7 MB with C1 alone. A worker under
`all-live` stays just below that, so any new code path, such as the end of its tasks, set it off.

The JVM also scales its compile thresholds with the length of the compile queue, which is long at start-up. That is why warm-ups had
compiled so little. Without the scaling, ten new workers on a slow machine still compile 20 s after their first tasks have started,
and that is the probable cause of the two first pauses above 200 ms.

## The same changes on one large machine

With 16 workers and 1,500 tasks on 32 cores, p50 rose from 29 to 32 in one pair of runs, and the largest resident set from 137 to
143 MiB. In two more pairs p50 went from 34 and 38 to 64 and 80, but the host was contended, two to three times as much during the new
runs. To tell a regression from contention, the [one-machine command](../docs/reference/performance.md#one-machine) ran with 32 workers,
3,000 tasks and 100 pauses, in three alternating pairs.

| One value per run | Before (542e69b) | After (26eb8d0) |
| --- | --- | --- |
| p50 | 89, 38, 37 | 38, 38, 36 |
| p99 | 899, 74, 57 | 380, 53, 53 |
| The slowest task's confirmation, p50 | 43, 21, 21 | 20, 20, 20 |
| The same, p99 | 771, 39, 36 | 284, 25, 27 |
| Largest worker, peak MiB | 139, 137, 141 | 147, 146, 144 |
| Time that the vCPUs waited for the host, over the time that they ran | 50%, 28%, 4% | 32%, 4%, 2% |

Latency has not regressed at this size, so the changes stay. This time the doubled p50 fell on the old commit, again in the most
contended run. The memory cost is real. The 1,500-task pair was not repeated. Its 3 ms would fit the later first poll, which delays a
worker that has sent all its signals by then.

## Wrong guesses

- **The channel lock.** The time before the safepoint follows the scheduling of the threads that hold that lock, but removing the wait
  did not shorten the freeze: the machine's other workers use the CPU meanwhile. A gate without the lock was therefore not built.
- **Resume work overlaps the next pause.** p50 was 41 for pauses within 40 ms of a resume, and 43 to 45 for later ones up to 200 ms.
  So `all-live` now waits 100 ms on average instead of 250. Its hold time is unchanged, since the heartbeat check needs it.
- **`waitid` can replace `stat`.** It was not tried. It works only for the worker's own children, and a group stop that a parent sees
  does not prove that no tracer has restarted a thread.

## Why the cgroup freezer is slower on one large machine

A C program stopped 3,008 sleeping processes on 32 cores, without confirming it. Each cell is the range of six medians.

| Request | 1 thread | 32 threads |
| --- | --- | --- |
| SIGSTOP to each process | 29 to 38 | 5.5 to 6.8 |
| `cgroup.freeze` of each process's cgroup | 46 to 51 | 50 to 55 |
| `cgroup.freeze` of 32 parent cgroups | 34 to 39 | 37 to 42 |

Signals scale with the workers, and freezes of cgroups do not: the kernel serializes them, presumably on its global cgroup mutex.
A parent cgroup per run would save only a quarter, and was not built. With one worker per machine there is no parallelism to lose.
