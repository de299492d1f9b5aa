# The nightly's tail

## Problem

[At full size](full-size.md) the tail was 33 s, where 12 are required. One more run was affordable, so policies had to be compared in a model. The [earlier one](late-attempts.md) had one-slot machines whose transfers did not compete.

## The model

`testing/simulator/simulate nightly` runs the benchmark's own workflow and estimates through the production coordinator, maintenance and worker controllers, on 496 machines with four one-slot workers. A build takes about 15 CPU s.
**All figures below are simulated**, except where stated.

| Part | Assumption |
| --- | --- |
| CPU | Four cores, of which 0.3 are background. Transfers and critical tasks share them by the kernel's weights, and the other tasks get the rest. |
| Stolen time | Lognormal with a median of 9% and at most 55%. A machine draws a new value every two minutes on average, which is a guess. |
| CPU s per GB | 4.6 to send, 7 to receive, 3 to store an output, 2.5 to copy an input |
| Network | 190 MB/s each way less the stolen share, divided equally among a machine's streams |
| Left out | The submission, the debug cycle, messages, disks, further routes of a slow download, and the 5 s between the last attempt and the run's success |

| Seed 1, before the changes | Half done | 90% | Last | Compile: command | Link: fetch | Link: save | Test: save |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Measured | 98 | 108 | 140 | 2.5 / 34.4 | 3.8 / 17.2 | 2.6 / 25.6 | 2.6 / 24.1 |
| Model | 95 | 102 | 127 | 2.6 / 30.9 | 4.2 / 19.2 | 2.8 / 24.1 | 2.5 / 21.0 |

Durations are p50 / p99. The constants were taken from the measured table, and the background was raised once to fit it, so this is no independent test. Small changes move one seed's end by 10 s,
which leaves a mean of 8 seeds uncertain by about 3 s, and one of 16 by about 2 s.

## Why the last ones are last

**The compile that waited 84 s was presumably in the right order.** Its name was not recorded, so this is the model's explanation. Estimates include transfers, priorities include everything downstream, and a compile has no locality. The 17,000 producers of the wide link all have priorities just above 21 s,
so every chain with a lower one starts behind them: in the model's seed 1 at 82 to 84 s. Such a chain needs about 20 s by its estimates. There are hundreds, and the end is set by the unluckiest, which took 56 s in the measured run.
Lowering the wide link's priority only makes it last instead.

**Most modelled builds end with another chain**, which has the top priority from the start: a compile of 1 GB whose save takes 20 to 30 s, because the first 2,000 tasks all save at once; its link; and a test of 60 CPU s that takes 70 to 75.
Several kinds of chain end within 10 s of each other, so removing one delay gains little until the others are removed too.

## Changes

Seconds, as mean / maximum of 16 seeds, without faults.

| Change, each alone | 90% | Last | Tail |
| --- | --- | --- | --- |
| None | 103.5 | 126.4 / 150.7 | 22.9 / 47.9 |
| Critical tasks run at nice -5 | 103.3 | 126.4 / 144.6 | 23.1 / 38.4 |
| An early consumer overtakes ready tasks with shorter paths | 103.6 | 126.5 / 145.4 | 22.9 / 35.1 |
| Those two | 103.3 | 123.4 / 137.9 | 20.1 / 36.5 |
| Stolen time is remembered for 300 s instead of 30 | 104.4 | 127.8 / 150.9 | 23.4 / 47.5 |
| Replicas prefer peers that have their CPU time | 103.7 | 127.5 / 144.0 | 23.8 / 40.3 |
| A slow save can be the peer's | 103.5 | 126.4 / 150.7 | 22.9 / 47.9 |
| **All five** | 104.0 | **120.4** / 141.8 | **16.5** / 29.7 |

**The required 12 s are missed, and no change shows a gain by itself.** The last three are for slow machines. With 1% of them, one that had been idle for 30 s got a test, and ran it for 115 s without being busy enough to be measured.

The nice value is the kernel's weight of 3. The JVM's and the freeze's threads are at -15, and so stay ahead. Its effect on real machines, and on the freeze, was not measured.

With 1% of the machines five times slower and 5% preempted at 50 s, 16 builds took 130.9 / 157.5 s: **1.09 times** the mean without faults, where 1.3 is required. The model's workers exit within seconds of SIGTERM.
In 8 of those builds, the choice of peers was worth 5 s (139.5 against 134.5), which is near the noise.

## What failed

8 seeds each. The first three rows are against the code before, at 131 s. The others add to a weight of 4 and the early consumers, at 122 s. That version of the model abandoned no slow upload.

| Option | Last, s | |
| --- | --- | --- |
| A machine that saves an urgent output takes no task | 141 | The idle slots delay everything by 9 s. |
| Urgent uploads get four times the share of a link | 131 | The workers of a machine are separate processes, so this could hardly be built. |
| Urgent long tasks go to the fastest machines, and are moved there for a gain of 4 s | 137 | Idle machines report no stolen time, and passed for the fastest. |
| Locality overtakes only within 15% of the top priority, instead of 50% | 126 | 0.2 TB more traffic |
| The wide link's path counts 30% less | 131 | |
| A machine with three large tasks prefers the wide link's small producers | 122 | The first saves end 10 s sooner, and the last chains start later. |
| That, with moves of urgent tasks for a gain of 8 s, unknown speeds counting as median | 122 | Twice the reruns |
| That, with fast machines for planned workers and tasks over 40 s; 16 seeds | 121.5 against 121.2 | |

Earlier moves do not pay, because a link or a test that is moved fetches its inputs again, which takes 10 to 40 s in the busy phase.

## What stands in the way

The earlier answer was the CPU time per byte. **That was wrong for the tail.** Means of 16 seeds, each row a change of the model only:

| Change | 90% | Last | Tail |
| --- | --- | --- | --- |
| None | 104.0 | 120.0 | 16.0 |
| Half the CPU time per byte | 89.9 | 116.7 | **26.8** |
| Links of twice the rate | 101.7 | 114.9 | 13.1 |
| Half the CPU time, and eight shares of a link for the outputs of tasks whose priority is over 70 s | 90.8 | 110.4 | 19.6 |

CPU time sets when most machines finish, but one chain sets the end, so cheaper bytes lengthen the tail. In six of eight builds that chain ends with a test of 60 CPU s, and its first task starts at second 0.
The test is launched only after 43 to 70 s, because the compiles and the link before it move 1 to 3 GB over links that the other workers of their machines use too. It then executes for 64 to 73 s.
Only bandwidth for that chain shortens it. Parallel TCP streams would give an urgent transfer several shares without any agreement between workers. That was not built: the last row gains 6 s, still misses 12,
and has four times the reruns, presumably because the other saves then look slow.

## With faults

| 16 seeds, with 1% of the machines five times slower | Last, mean / maximum | Over the mean without | Reruns |
| --- | --- | --- | --- |
| 5% preempted at 50 s | 132.5 / 161.5 | 1.10 | 110 |
| 5% lost without notice | 146.0 / 175.7 | 1.22 | 151 |

The worst builds lose a compile of 60 CPU s at 50 s, and begin it again after the fence. The model has no reports, so it rebuilds only the lost outputs that a task still needs. The real benchmark rebuilds all of them.

## The last save of the second full-size run

The tail was 22 s, and its last task saved 195 MB for 39 s. For the last 20 s its machine was idle and sent about 100 kB/s. Two uploads of that machine to one peer machine had been slow before, one at 320 kB/s; the peer of this one is unknown.
The task was a test, and a move restarts its collector. Moves of other tests had just restarted that collector, which finished at 97 s, and a sender whose receiver is busy or finished is never moved.
Those moves were underpriced too: another collector then needed 20 s to read its senders' logs again, and was the third last attempt. Without this save the tail would have been 18 s.
