# Repeated long pauses keep a slowly polling task with a channel from finishing (narrowed, open)

- **Found by** a model tester.
- **How it showed:** A clock-free task with a channel polled for its job with `sleep 3`. Under 15 pauses of 2.5 s it had 14 attempts, and ended only when the pauses did.
- **Cause:** One sleep that loses over 2 s beside other work disturbs every attempt, and a task with channels cannot defer pauses.
- **Fixed part:** The worker [extends the sleep](pause-expires-sleep-of-another-task.md), so that it loses nothing: in a sender at once, and in a receiver from its fourth attempt.
- **Still open:** A sleep that the worker cannot extend, such as `usleep`.
- **Rejected:** Making that rule a [suspicion](polling-task-with-channel-never-finishes.md) would keep the wrong result of a timeout in the fourth attempt, which is worse than the rerun.
- **Left to try:** Nothing known.
- **Test:** `DisturbedAttemptIT#slowlyPollingTaskWithAChannelFinishesUnderRepeatedPauses` passes. `#taskWithAChannelThatPollsWithUsleepFinishesUnderRepeatedPauses` is expected to fail.
