# Scheduling the nightly build

The required wall time is 1.5 times the lower bound. The first run at full size reached 2.0, and [the second](#the-second-full-run) 1.51.

## Rehearsals

The first rehearsal, with 600 GB, took 4.0 times its bound. It reused workers with 80 slots per core, so every ready task was placed at
once and none was left for a machine that finished early.

Later ones had the final load per core: `nightly --scale 0.024` on 48 cores, one run each.

| Machines | Change | Seconds |
| --- | --- | --- |
| 24 with two cores | One slot per core, duration estimates | 138 |
| The same | Page cache filled beforehand | 134 |
| The same | A free worker chooses a task with local inputs | about 143 |
| 12 with four cores | Critical tasks; page cache not filled | 134 |
| The same | [Striped transfers and replica choice](data-path.md); page cache filled | 104 |

The machines were limited by CPU time, not by disk or network. Of about 205 busy or stolen seconds on a two-core machine, the tasks had
89. A plain TCP transfer through the tunnel costs about 8 ms per MB, and a write into new page cache 4 ms. The bound counts neither.

## Options

Small runs have a different critical path, so policies were compared in a throwaway model of 990 two-core machines with those costs.
**These figures are simulated**, for two seeds with bounds of 82 and 87 s.

| Policy | Seconds | Kept |
| --- | --- | --- |
| The first task goes to a holder of its inputs, if one is free | 152, 168 | |
| A free worker also chooses a task with local inputs; the rows below add to this one | 147, 158 | yes |
| The same regardless of priority | 142, 155 | no: it can delay a critical task without bound |
| No duration estimates | 170, 188 | |
| Fetching inputs takes no slot | 138, 162 | no: no consistent gain |
| Tasks on the longest paths get most of a core | 140, 137 | yes |

Locality cut the modelled traffic by only 4 to 7%, and the rehearsal showed no gain from it.

At `SCHED_IDLE`, a task gets what transfers leave. On 200 overloaded machines, eight of the twelve longest tasks, with 5 to 6 s of CPU
time, took 8 to 11 s, and four took 48 to 55 s. Those four had presumably fallen below the threshold for critical tasks, then 70% of
the longest path, through the error in their estimates. It is now 50%, and the limit of 2% of the tasks remains.

The four collectors used to request 0.01 CPUs, so they shared the first free worker, which needed 44 s to connect to 4,500 senders.
The workload now lets them request the default of one CPU. The scheduler still does not count channels as load.

## The full run

Commit 924921b, on 500 four-core machines: 158 s against a critical path of 79 s.

| Until | What happened |
| --- | --- |
| 102 s | 95% of the commands ended. Commands used 86,000 s of CPU time in 160,000 s of execution. |
| 88 s | The last input of the wide link ended: a compile of 37 s that had started at 3 s. |
| 117 s | The wide link started, after fetching 17,000 inputs with 1.6 GB. |
| 138 s | The last tests ended. Three of the last four were on one machine. |
| 158 s | The last few outputs were saved, presumably from that machine, which still had 0.9 GB or more from tests that ended after 120 s. |

## Wrong guess: slow machines

The machine that finished last looked slow, so the plan was to keep long tasks off such machines. The timeline says otherwise. It had
produced one of the three libraries, so every test that read the library preferred it, while it was also serving that library. The
producers of the other two ran late tests as well.

The 37 s compile that took 85 s was slowed as much as every other task on its machine. It was assumed to be critical, so the hosts were
blamed for withholding CPU time. That was [wrong too](#the-long-tasks-were-not-critical).

Links started a median of 11.8 s after their last producer, and tests 6.8 s. A ready task went to the first free worker, within
milliseconds, which is why a preference for local inputs had saved so little.

## Moving tasks instead of inputs

A second throwaway model has 500 four-core machines that get about 80% of their CPU time. **These figures are simulated**: means of 30
seeds whose bounds average 81 s. Single seeds differ by tens of seconds, so a few seconds of wall time mean nothing.

| Each row adds one change | Wall, s | 99% of commands, s | Traffic, TB |
| --- | --- | --- | --- |
| As in the full run | 152 | 102 | 4.8 |
| The wide link's inputs are prefetched | 150 | 102 | 4.8 |
| Outputs with many dependents do not count for locality | 156 | 101 | 4.8 |
| A task waits for a holder of its inputs as long as the fetch would take | 141 | 96 | 4.3 |
| The replicas of a link's inputs go to one machine, with links spread evenly | 132 | 88 | 3.6 |

| Variation of the last row, not built | Wall, s |
| --- | --- |
| Outputs with many dependents count again | 137 |
| Replicas go to the machine of the link's first producer | 138 |
| The wait is at most 3 s (with the chosen 10 s: 133) | 140 |
| Machines that were 30% slower than their estimates are avoided | 132 |
| The least loaded machine goes first | 133 |
| Tasks become critical as the remaining work shrinks | 136 |
| A critical task overcommits a holder instead of waiting | 136 |
| No duration estimates | 170 |

What remains in the model is the critical path itself: compiles of up to 60 s on CPUs that are partly withheld, and outputs of over
1 GB that are saved after their command, whereas the bound saves them during it.

The wait assumes 100 MB/s, about the rate of these machines. On a much faster network it is longer than the fetch that it avoids, but
only while every slot of both holders is taken.

On 12 four-core machines, the commit of the full run alternated with one that has all rows of the first table and the other
[changes to transfers](early-inputs.md). The changes were not timed separately there.

| `--scale 0.024`, seconds | Seed 2 | Seed 3 | Seed 4 |
| --- | --- | --- | --- |
| Before (924921b) | 99.9 | 102.8 | 111.4 |
| After (e06b385) | 90.1 | 92.7 | 99.3 |

## The long tasks were not critical

Commit 0387160 ran a fifth of the build on 100 machines in 102 s, 1.52 times its bound. The link with 3,400 inputs now started within a
second of its last producer. The hosts withheld only about 7% of the CPU time, and until 80 s the machines were hardly ever idle.

Two compiles of 40 s set the end. They started in the second second and took 87 and 90 s. Planning the same workflow again showed that
neither was critical, nor were the two compiles that had delayed the full run's wide link. Every short task before or after one very
long task is on a long path, and such tasks took most of the quota of 2%.

Tasks are now ranked by the length that their path would have if they alone took four times as long.

| Critical tasks among those with over 30 s of CPU time | By path length | Now |
| --- | --- | --- |
| 6,000 tasks | 6 of 16 | 15 of 16 |
| 30,000 tasks | 56 of 74 | 69 of 74 |

All four of those compiles are now critical. **The effect on wall time has not been measured.** The model shows no gain beyond its noise
(112 to 115 s against 115 at a fifth of the size), and the factor of four was chosen from the slowdowns in the timelines.

## The second full run

[Direct buffers, one hash per byte, and replication during the command](data-path.md) alternated with the code before them (7650bd32) on 12 machines.
The new code ran first in each pair, and only the first run followed directly on touching the memory. These runs show no reliable gain.

| `--scale 0.024`, seconds | Seed 2 | Seed 3 | Seed 4 |
| --- | --- | --- | --- |
| Before | 90.2 | 108.0 | 107.4 |
| After | 79.5 | 103.2 | 112.0 |

A last run of seed 2 without estimates took 102.7 s, which confounds the estimates with that drift. In it a machine's workers used 74 s of CPU time and
its tasks 171. One GB through the tunnel cost a plain sender 3.6 s and its receiver 6.3, a write 0.5 and SHA-256 0.7. Together with the tasks' 86,000 s,
one copy of 3 TB therefore keeps 1,984 cores busy for 60 s.

100 machines then took 95.0 s (1.41), and 496 took 118.3 s against a critical path of 78.6 (1.51). The full run was in the state `running` for 103 s.
The rest went to the submission and to 32 freezes, three of which waited a second for the destroyed machine. Losing that machine reran four tasks. No run
without the loss was made, so its cost in wall time is not known.

| Until | What happened |
| --- | --- |
| 81 s | 95% of the commands ended, and 99% by 90 s. They used 86,000 s of CPU time in 148,000 s of execution, pauses included. |
| 85 s | A compile of 60 s ended, which had started at 2 s. |
| 103 s | The wide link ended, which had started at 93 s. Its tests ended by 111 s. |
| 115 s | A test with 27 s of CPU time ended. Its link's last compile had not started before 55 s. |
| 118 s | The last outputs were saved. |

Links now started a median of 2.2 s after their last producer, and tests 3.3 s, against 11.8 and 6.8 in the first run.

## The wide link's producers went first

A third throwaway model has the benchmark's own workload and estimates, the scheduler's rules, and machines whose transfers take CPU time from their tasks. It reproduced
the end of that run: the test of 27 s ended at 115 s, after a compile that had started at 51 s. Nothing was queued behind a long task, since a run with channels has no worker queues.

The wide link's estimate of 26 s is mostly the transfer of its inputs, which are prefetched. Its 17,000 producers therefore had priorities just above that compile's,
and all went first. **These figures are simulated**, in seconds, and differences below about 2 are noise.

| Change | Mean of 48 seeds | The seed of the full run, 18 runs | Kept |
| --- | --- | --- | --- |
| Before | 114.3 | 113.9 | |
| A wide task counts with a quarter of its estimate | 110.9 | 104.0 | no: it would delay the producers of a link that really takes long |
| It counts with 1 ms less per input; each row below adds to this one | 111.2 | 107.9 | yes |
| Planned workers rotate from the other end, away from the machines of the most urgent tasks | 108.3 | 106.8 | yes |
| [Early starts](early-starts.md) | 111.4 | 107.9 | yes |
| More short tasks are critical | 110.8 | 107.5 | no |
| The wide link's inputs are placed in 1 s instead of 5 | | 106.9 | in part, see below |

With estimates that leave out all inputs, the subtraction changed nothing (110.4 to 109.7). None of these gained more than the noise: overcommitting a holder for an urgent
task, choosing local tasks by priority, limiting the saves per machine, making a task critical after 10 s, and making long tasks critical toward the end.
The model's machines are short of CPU time until about 90 s, so no order of tasks comes near the goal of 1.1 there.

The wide link now ends later, so its start matters more. One thread linked or copied its inputs, with a failing `lstat` before each link. The copies now run beside the links, without those calls.
With 17,000 prefetched inputs of 1.6 GB, alternated on six cores of a loaded VM, the command started 1.2, 1.3 and 2.1 s after its last producer instead of 3.2, 3.0 and 3.4.
For 30,000 inputs of a few bytes nothing changed: 6.9, 7.6 and 5.9 s against 7.1, 6.3 and 5.7, including their save. Why that start took 8 s in the full run is not known.

On 12 machines, these priorities together with [early starts](early-starts.md) show no reliable gain over the code before them (ebf091d0). Four clusters
with one coordinator each ran both, two in each order. A fifth had three coordinators. The full size was not run again.

| Seconds | Seed 2 | Seed 3 | Seed 4 | Seed 5 | Seed 3, fifth cluster |
| --- | --- | --- | --- | --- | --- |
| Before | 86.0 | 85.6 | 93.9 | 108.6 | 86.9 |
| After | 85.3 | 88.8 | 95.9 | 90.8 | 105.3 |
