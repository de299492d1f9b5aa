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

All of these are simulated. Nothing was measured on real processes.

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

## Costs

- A rerun's position uses the running time, as before. If a new leader's wall clock is ahead and the step is not measured, the receivers stop waiting for that rerun.
- A run with channels sends two more frames per worker and second, and three per worker for each early round.
- A fault anywhere in the run delays every timeout. So does a leader that does not answer, which held only the receivers of unassigned senders before.
- In a run on 2,000 workers a timeout is up to 1 s late. It was one round trip.
- A task's own deadlines see up to 4 s of a fault before its `receive` is held.
- A rerun upstream delays the first timeout of each later receiver of the run whose ancestors take longer, by at most the repeated work, even if it does not wait for that rerun.
