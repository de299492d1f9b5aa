# A freeze that waits for no copy

## Problem

At 817b4cac a worker copied its share of a cut to a peer before it acknowledged, for at most 700 ms. At full size that wait was 700 of a
freeze's 754 ms ([the table](where-time-goes.md)), because the copy shared a connection and a disk with terabytes of artifacts. Every
pause, step and restart copied every queue again and listed every process. The wait still guaranteed nothing: a worker that died after
the timeout took its part with it (`cut-is-lost-before-slow-backup`).

## Options

| Option | Why not, or why |
| --- | --- |
| Wait for the peer without a timeout | Tried earlier: 39 s with a slow peer ([the bug](bugs/cut-is-lost-before-slow-backup.md)). |
| Acknowledge at once and copy afterwards | This was 897d5b6f, which lost the cut of a worker that died right after `frozen`. |
| Put the parts into the record that commits `frozen` | It survives everything, but puts an estimated 2 MB for 30,000 tasks behind a quorum's fsync, and into every snapshot. |
| Send the parts to all three replicas | It survives a failover, but not a restart of the replicas, and triples the frames of each relay. |
| Send every message that may be in flight with the acknowledgement | A sender learns of a consumption only with the next pull, so each channel's last message counts: an estimated 6.7 MB for 60,000 channels. |
| Replicate messages continuously and nothing else | A message that is sent just before the pause has no copy yet. |
| **Both: messages go to a peer every 200 ms, and the acknowledgement carries the part and what the peer lacks** | Chosen. The acknowledgement has to reach the leader anyway, so `frozen` implies the copy. |

The leader keeps the copies as unparsed bytes. Workers that are alive send them again to a new leader. For a worker that is dead by then,
a peer gets the part too, but only once the freeze has lasted a second, so that a series of steps writes no files.

What does not fit the acknowledgement cannot be made safe by the time of `frozen`: 400 MB do not cross a link in 40 ms. The status says
so in `cut_replicated` instead of hiding it behind a timeout.

## Details that took a second attempt

- **Which messages to copy.** Only those in flight would be the least, but a restart of the receiver puts the whole log in flight, at the
  moment of a freeze. The whole log would send a fast stream twice. So the copy starts at the first message, and skips ahead only when
  the receiver is over 1 MiB ahead of it.
- **A part outlives its epoch.** With a dead worker no longer blocking `frozen`, a restart leads to a frozen epoch that the dead worker has
  never seen. Its part is the same, since its task could not execute, and the run's history proves that without asking anyone.
- **A worker cannot tell that by itself.** It can miss a resume and see the next pause. So a holder's file names the latest epoch that
  its owner has confirmed, and only the leader extends that.
- **The process list is no longer copied.** It needs procfs, and describes processes that have died with their worker.

## Lost and missing

A fenced worker's tasks used to be `lost` and missing at once, although they come back intact if the worker does. A restarted worker's
tasks are certainly dead, yet kept the run partially frozen. Now `lost` needs a fact: a new incarnation, a reported exit or a reported kill.

## Tests that were replaced

| Test | Now |
| --- | --- |
| `CutBackupIT#frozenCutSurvivesItsWorkerAlthoughNoPeerHadSpace`, a known issue | It asked for a second copy without a place for one. Its successor requires that the status says so, and that the counters survive. |
| `InspectionIT#cutSurvivesDeathOfWorkerAndNamesWhatDiesWithItsBackup` | The snapshot must be equal but for the processes. The counters are lost only once the leader has died too. |
| `TruthfulFreezeIT`, `FreezeRaceTest` with a restarted worker | The run is `frozen`, and names the lost tasks. The simulator checks that they are really dead. |

The changed timing made seed 22 of the simulator's `--contention all` find an unrelated stall: a claim whose timeout had grown to 160 s
excluded the task for which the claimed worker's receivers waited. Such a claim now expires after 10 s.

## Measurements

One otherwise idle virtual machine with 32 AMD EPYC vCPUs. Old and new alternated, and each value is one run, in milliseconds. The last
column also has the stop by ptrace alone, which was written at the same time.

| | 817b4cac | This change | With the new stop |
| --- | --- | --- | --- |
| One idle channel, median of 5 pauses | 27, 28, 28 | | 19, 19, 22 |
| 3,000,000 queued messages of 100 bytes | 719, 719, 719 | | 12, 18, 14 |
| 3,000 tasks with `flink_cut` traffic, p50 | 641, 626, 858 | 139, 109, 141 | 79, 71, 76 |
| The same, p99 | 2,016, 2,738, 2,854 | 3,260, 1,670, 2,653 | 158, 205, 216 |
| Pauses per run | 15 | 100 | 100 |
| A restart in that frozen run, median of 3 | 181, 162, 142 | | 19, 17, 17 |

The 3,000-task runs of the last column were on another machine of the same kind, without 817b4cac between them. Those of the middle
column were ended before their checks. Every run of 817b4cac, and two of the last column, failed the check that no task runs again because
it may read a clock.

The guess that the backup was also the tail was wrong: by itself this change takes four fifths off the median and leaves the p99 at
seconds. That goes with the old stop. Of the remaining 75 ms, 51 to 56 are the kernel's confirmation on the slowest worker, 4 to 5 the network
and the report with its copies, and 5 to 7 the two commits.

## What a review found

- **A lost task could come back.** A copy of a worker's directory replaces the fenced original, which makes its tasks `lost`. Once the copy
  was fenced too, the original could join again, with a cooperative task that ran on to its safepoint in a `frozen` run. A flag in each
  attempt would have needed a check wherever a worker's liveness is tested. Instead, the original waits until its attempts are superseded.
- **`cut_replicated` stayed true while a worker's only peer was silent**, because only a change of holder forgot the copies. Forgetting
  them on every failure would replace a whole file by its first chunk after a mere stall, so they are kept and count as pending.
- **The simulator took any failed attempt for dead**, and so would have missed its lacking acknowledgement. It now requires the cause `LOST`.
- **Two failures can lose a part** (`early-double-failure-loses-part`). Copying it to the peer at once only shortens that window to 200 ms,
  and writes a file per task in every step. Closing it needs the copy on a second replica before `frozen`.

One channel between two workers on eight reserved cores carried 400,000 messages of 100 bytes, sent singly and without start-up caches.
Old and new alternated, and each series begins with cold workers. The noise of the loaded machine exceeds any cost of the continuous copy.

| Load average | 817b4cac, messages per second | This change |
| --- | --- | --- |
| 95 to 135 | 12,818, 16,772, 20,042 | 15,667, 16,584, 24,692 |
| 54 to 66 | 19,964, 30,648, 35,627 | 19,172, 32,622, 26,496 |

### With everything merged

The same 3,000 tasks at 6d322090, alternating with 817b4cac on one otherwise idle 32-core machine. The host was contended in the first runs.

| | 817b4cac, 15 pauses | 6d322090, 100 pauses |
| --- | --- | --- |
| p50, ms | 574, 527, 194 | 87, 76, 67 |
| p99, ms | 1,637, 4,329, 536 | **1,732**, 205, 165 |
| Slowest, ms | The same | 3,708, 388, 194 |
| Freeze, inspect, restart and all running again, slowest of 3, ms | 508, 4,945, 8,366 | 194, 257, 204 |
| Violations; those printed were reruns for "may read a clock" | 2, 10, 14 | 5, 0, 1 |

The required p99 of 80 ms is missed. [The stop's CPU time](ptrace-stop.md#where-the-3000-task-freeze-spends-its-time) sets the median.
