# One clock per run

## Problem

A channel timeout advanced unless one of 14 causes of a held sender had been detected. Each cause had its own detector and its own delay, from
0.2 to 5 s, and a timeout that ended within that delay was false. That list produced 54 bugs, more in each period, and three stayed open. The leader also
visited every task of a run with channels four times per second, and a poller that might have missed a sender ran again.

## Options

| Option | Verdict |
| --- | --- |
| Report timeouts at once, and rerun the attempt if its wait is not confirmed later | Not built. Every slow second would discard each poller and its whole cycle, and the rerun can repeat the cause. |
| Confirm health in the lease renewals | Not built. A renewal comes once per second, so `receive(timeout=0.01)` would take 1 to 2 s. |
| Stop the clock for the duration of repeated work | Not built. A cycle that is driven by timeouts would stand still after a restart for as long as it had run. |
| Rounds that are barriers, early on request | Chosen. Nothing is detected, and nothing runs again because of the clock. |

A poll has no duration, so "the timeout counts only healthy time" says nothing about it. What a poller relies on is its own time. Hence the rule that
no task sees a timeout while it is ahead of the clock, which covers polls and timeouts alike.

## What failed

All figures are simulated, with leases of a fifth of the default.

- **"The scheduler places every ready task, even if all receivers wait."** It does not: it leaves a pool slot with a receiver that does not wait for the
  blocked task, because that one will finish. Here it finished only by a timeout, which the blocked rerun had stopped. 4 of 400 seeds with contention hung. A rerun's
  wait now counts as healthy once all attempts wait for messages and a receiver holds such a resource.
- **Ordering reruns by the recorded times of their first attempts.** A new leader cannot always measure a step of the wall clock, so a first attempt
  appeared to have started days later, and its rerun waited for that. 4 of 7,500 seeds hung. The order now comes from the durations that workers measure.
- **Holding every task that is ahead.** The stop disturbs a task with an outside peer, its cycle runs again, and that rerun puts it ahead again. An attempt that follows
  a disturbed one is now held only while rounds are overdue. Its timeouts still wait.
- **A fixed tolerance for a round** would stop the clock for good on a machine that is always overloaded, so it doubles.

## Results

These are simulated.

| Check | Result |
| --- | --- |
| Random scenarios, before a rerun's lag was passed to its successors | 11,000 seeds pass, with 57,938 expired timeouts |
| The same afterwards, with contention, storage faults, growth or reuse | 4,300 seeds pass |
| `TimeoutCycleTest`: cycles that advance only by timeouts, under random faults | 3,000 seeds pass |
| That test with workers that do not probe their senders | 79 of 400 seeds report a false timeout |
| The same defect under the injector's faults alone | Found in 0 of 1,400 seeds, so the test adds partitions between workers |
| Holding an attempt that follows a disturbed one | Two scripted cycles never end |
| 100 successive timeouts of 0, 10 and 100 ms in a healthy run | Expire within the simulated drift and call overhead, and no call is held |


| Old test | Now |
| --- | --- |
| The four tests of the three known issues | Pass. The poller's test expected a rerun, and now expects attempt 1 and no more empty polls than without the partition. |
| Two pollers that ran again after a partition | Keep attempt 1 and get the message. |
| `receiverOfAnEarlyRelayIsHeldWithIt` | Expected a message that the run without the restart does not deliver either. Its timeout now suffices for that run. |
| `rerunThatWaitsForItsPoolDoesNotHoldAReceiverOnItsCycle` | Asserted the known issue's cause. It now requires that the cycle ends although the hold disturbs it. |
| The unit tests of notices and unconfirmed polls | Replaced by `ReceiveTimeoutTest` and `RunClockTest`. |
| The simulator's rule that a poller which had missed a sender for 2 s must not succeed | Replaced by `TimeoutChecker`, which covers all timeouts and allows 0.9 s. |

## Review on real processes

One machine with 32 cores, shared with other work at a load of 60 to 180, without start-up caches. "Before" has virtual time and the 14 causes.

| Load | Before | With the clock |
| --- | --- | --- |
| `all-live`, 3,000 tasks with `flink_cut` on 8 cores, one run each: all tasks live after | 8.0 s | 8.3 s |
| Its freeze, p50 and maximum of 20 | 470, 1,299 ms | 420, 1,350 ms |
| Its attempts that were discarded | 0 | 0, although the clock stood still six times |
| 1,000 tasks that each wait 100 ms again and again, on 8 workers, three runs each: timeouts per task and second | 9.8, 9.6, 9.8 | 9.6, 9.7, 9.7 |
| Their freeze, p50 of 25 | 154, 83, 123 ms | 126, 105, 94 ms |
| Cores of the workers | 1.3, 1.6, 1.3 | 1.9, 1.9, 2.0 |
| Cores of the leader, in its first 30 s | 0.08, 0.08, 0.07 | 0.45, 0.33, 0.33 |

A ring of nine Python tasks that send every 0.2 s and give up after 5 s, by one timeout, 100 short ones or 100 polls, never gave up in two runs with
18 faults of up to 6.5 s: stalled and killed workers and leaders, pauses that one worker missed, and restarts. On a worker that was not stalled, a task's own clock saw at most 4.1 s between two messages.

| Finding | Change |
| --- | --- |
| 107 of the 3,000 receivers hung after 20 pauses. A thaw of over 100 ms let the held call stop its task again, so the thaw was never reported and the gate never opened. The round that waited for it then held all other receivers. | A stop for a held call counts as a thaw. The leader logs what a stopped clock waits for. |
| A worker keeps its connection to a dead one for 10 minutes, and each of its long transfers impaired the rounds for that time. | The leader judges that, since it knows the live workers. |
| 50 early rounds per second took the workers of the 1,000 tasks to 2.8 cores. | 20 rounds, which is as punctual, and a round dispatches only the calls that wait for it. |
| The tasks of F1 poll between their sends, so in the partition they waited and queued 1 message instead of 60,000. | The task that sends a burst makes no `receive` from before the partition until the burst. The limits are the same. |
| The deleted tests of a relay and a lapsed lease had no successor. | `RunClockTest` has both. |

## Costs

- A rerun's position uses the running time, as before. If a new leader's wall clock is ahead and the step is not measured, the receivers stop waiting for that rerun.
- A run with channels sends two more frames per worker and second, and three per worker for each early round.
- A fault anywhere in the run delays every timeout. So does a leader that does not answer, which held only the receivers of unassigned senders before.
- In a run on 2,000 workers a timeout is up to 1 s late. It was one round trip.
- A task's own deadlines see up to 4 s of a fault before its `receive` is held.
- A rerun upstream delays the first timeout of each later receiver of the run whose ancestors take longer, by at most the repeated work, even if it does not wait for that rerun.

## Leads from before the clock

| A `receive` may time out behind | Verdict |
| --- | --- |
| A cache lookup on a silent holder | True if the holder executes nothing of the run. A due verdict upstream of a receiver now counts as a transfer, so the round needs a renewal from every worker. |
| A peer's stalled disk | True by reading, for the 15 s until the save changes its peer. The peer renews its lease, and nothing tells a stalled disk from a slow one. It is now a documented limit. |
| Another user's paused run | As designed. A first attempt's wait for slots or memory counts whoever holds them, or a busy cluster would have no timeouts. |
| A timeout of 0 under `step` | As designed. The user has chosen to run the receiver without its sender. |
