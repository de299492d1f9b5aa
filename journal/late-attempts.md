# Late attempts

## Problem

On 496 machines the nightly's tail was 52 s. One machine needed 77 s to save an object of 1 GB while the cluster was almost idle. [Avoiding slow machines](worker-failures.md) helps only the tasks that
start after the machine is known to be slow, and a slow save shows that only when it ends. The nightly's tasks are not cacheable, so they may not execute twice at once.

## Options

| Question | Rejected | Chosen |
| --- | --- | --- |
| What is a duplicate? | A hidden task in the graph: every listing, count, glob and plan revision would have to hide it, and its result would have another task's bundle ID. | The task's next attempt, started early, with a second `Placement`. Freezes, fences and sessions iterate over placements, and readers see only `current`. The price is a gap in the attempt numbers when it loses. |
| May any task race its own slow save? Its command has ended, so nothing would overlap. | Yes: if the save won, the second execution would be killed halfway and the task would still succeed. A command that replaces files outside its sandbox would leave them half written. | No. Such a task is moved, so its last execution is always a complete one. |
| How is a task moved? | The scheduler's `restart`: each move would begin an epoch, reach every worker, and fail the engineers' commands that expect the previous one. | A record of its own. |
| What does the debugger see? | Both attempts, which every command would have to name. | The original. Any interest in the task discards the duplicate, and `exec` commits a mark first, so that no replacement undoes its changes. |
| When are attempts examined? | A timer that visits every live attempt of a run. | At each lease request, for that worker. |
| When is work discarded? | Whenever the estimate favors it: a stall of 3 s would discard an hour. | Only once the delay has reached half of the work. |

## Figures

**All are simulated**, by a model that [a larger one](nightly-tail.md) has replaced: the production scheduler on one-slot machines with 15 tasks each, one of them slow from the start. Transfers have a fixed rate and do not compete, so healthy machines vary far less than real ones.
Seconds, as mean / maximum. The tail lasts from when 90% of the machines have finished to the last one.

40 machines, 12 seeds, with estimates:

| The slow machine | Total: waiting | Moving | Duplicating | Tail: waiting | Moving | Duplicating |
| --- | --- | --- | --- | --- | --- | --- |
| None | 69.1 / 82.3 | 69.6 / 81.1 | 69.6 / 81.1 | 8.4 / 19.6 | 8.7 / 20.1 | 8.7 / 20.1 |
| A fifth of the CPU time, reported as stolen | 79.3 / 130.3 | 69.2 / 76.3 | 69.4 / 77.4 | 14.2 / 62.4 | 5.9 / 14.4 | 5.8 / 14.8 |
| A tenth of the transfer rate, not reported | 84.4 / 146.3 | 71.2 / 82.0 | 71.4 / 88.9 | 18.2 / 77.3 | 6.9 / 18.1 | 5.1 / 15.8 |

A build had at most two extra attempts, and none without a slow machine. Duplicating gains nothing measurable over moving here, since little work is lost on a machine that is slow from the start.

| | The slow machine | Total: waiting | Moving | Tail: waiting | Moving |
| --- | --- | --- | --- | --- | --- |
| 40 machines, 12 seeds, no estimates | None | 88.9 / 99.9 | 89.5 / 100.2 | 12.2 / 25.1 | 13.6 / 26.2 |
| | CPU | 90.1 / 107.4 | 89.0 / 102.0 | 12.0 / 27.3 | 9.0 / 27.3 |
| | Transfers | 106.8 / 241.3 | 97.0 / 156.1 | 22.6 / 163.6 | 13.4 / 36.2 |
| 100 machines, 8 seeds, with estimates | None | 72.8 / 91.8 | 73.0 / 94.9 | 15.0 / 35.2 | 15.0 / 37.5 |
| | CPU | 77.4 / 92.8 | 73.3 / 87.3 | 18.2 / 31.8 | 15.1 / 30.4 |
| | Transfers | 74.0 / 87.5 | 73.4 / 89.8 | 15.2 / 29.8 | 15.2 / 32.4 |

On 100 machines the tail is 15 s without any slow machine, and no move shortens that. Its cause was not examined; in the smaller builds the last tasks were long chains of a link and a test.
So these figures do not show that the real tail falls below 12 s. The gain is in the few builds whose slow machine draws a large output.

## On real processes

The first version had run only in the simulator. A review, `LateAttemptIT` and the fault scenario `slow` changed the policy, and none of the records' effects.

| Found | Change |
| --- | --- |
| A first Ninja build guesses durations from file sizes, so every compile of over 2 s would have been duplicated. So would every edge on an overloaded cluster. | A guess is no estimate. The excess has to be 10 s, and an outlier among at least 20 successes of the run. |
| A peer that stalled for 3 s made a save overdue, and a finished command was repeated. | Without evidence about the machine, a save is overdue only after 10 s. |
| A duplicate needed no delay so far, only one sample of a slow machine. | It needs 3 s, like a move. |
| A move superseded an early consumer that was being debugged, and that consumer's receivers, however long they had computed. So did a duplicate's success. | The price of a move includes them. A task has either a duplicate or early consumers. |
| The late tests of the full-size run were on machines with 17, 34 and 45% withheld, and the limit of 60% of the median share left out two of them. | 80% from ten machines on. That is a guess from those three values. |
| Each scheduling pass sorted all late attempts, and searched all workers for each. | At most 128, and one failed search for each set of requirements. |

In `LateAttemptIT` the second attempt of a throttled task starts after about 10 s.
A simulated build on 300 machines of which none is slow has a tail of 20.5 s in a total of 82 s (four seeds), so a tail of 12 s needs more than this policy.

## On 16 real machines

Two nightlies of 960 tasks, one run each, the second with two disks limited to 80 MiB/s. A moved attempt's own end is never seen, so its gain is an estimate.

| Observation | Change |
| --- | --- |
| Two machines showed 50 to 70% of stolen time while they were mostly idle, and 6 to 15% once busy. One stayed 55 to 88% idle for 30 s, presumably because it was avoided and so stayed idle. | Stolen time counts only in seconds in which the machine asks for 75% of its CPUs. |
| Five of the first run's eight moves left a machine with 55 to 65% of stolen time. One began the critical path: moved at 28 s, it then needed 11 s. | None. It came late, because a save is expected to take only as long again. |
| The second run had 29 proposals. Only two machines may be avoided, and more were slow, so a task was moved onto a throttled disk and moved again. | No machine with a finding is a target. |
| Most of those moves came while every core was busy and about a minute of work was waiting. | A move takes a ready task's slot only if its path would outlast the pending work per slot. |

The machines that saved to the throttled ones were probably named as slow too. A save no longer counts for its producer if the peer lacks CPU time or has been slow for two producers. Charging both ends was rejected,
because one slow producer would name each of its peers. A save that is overdue, and has no peer yet, still counts for its producer.

## What failed

- **Moved tests restarted their collector**, 14 times in one build. A machine that was known to be slow got the least urgent task, which was a test, lost it to a move, and got the next. It now takes no task with
  channels from a moving backlog. By itself that rule changes nothing (79.3 against 78.9 s, and 84.4 against 84.3 s). With moves, and together with the change of clock below, it cut the extra attempts from up to 39 to 2.
- **An overdue save was recorded only when its attempt was replaced**, but only the attempts of a slow machine are replaced in a busy cluster. It is now recorded when it becomes overdue.
- **Ages came from the leader's view of the run's running time**, which jumped by days in some seeds, presumably at a step of the simulated wall clock. Saves of 100 s then looked cheaper than a rerun. Samples now use the monotonic clock, and the last applied record bounds the age from below.
- **The task's estimate as a bound for a save of unknown size** was dropped without a measurement: one stalled peer would rerun every short task that saves to it.
- **An attempt whose duplicate had failed was moved next**, and the new attempt failed the run. It now stays.
- **A task was both lost and missing** when its original was dead and its duplicate had not acknowledged (`--speculation`, seeds 3 and 135 at that time). It is now only missing.

## The fault checker

`LateAttemptCheck` accepted the move of an attempt that had not started after any outage, because nothing named its machine. The task listing now does. The scenario `slow` fails without a move and a duplicate. One run of it had 12 moves and 6 duplicates, each with an injected cause.

A worker that other programs starve is slow by the product's own rule, and no outside record can refute that. The tests therefore pass `--shared-host`, under which such a move is counted instead of reported.
All checks of its effects stay. Polling `nodes` for the finding was rejected, because a killed leader takes it along. So was turning moves off, which would test other than the default settings.
