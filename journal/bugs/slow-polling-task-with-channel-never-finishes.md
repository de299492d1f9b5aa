# Repeated long pauses keep a slowly polling task with a channel from finishing (open)

- **Found by** a model tester.
- **How it shows:** A clock-free task with a channel polls for its job with `sleep 3`. Under 15 pauses of 2.5 s it has 14 attempts, and ends only when the pauses do.
- **Cause:** One sleep that loses over 2 s beside other work disturbs every attempt, and a task with channels cannot defer pauses.
- **Not attempted:** Making that rule a [suspicion](polling-task-with-channel-never-finishes.md) would keep the wrong result of `work & sleep 6; kill $!` in the fourth attempt, which is worse than the rerun.
- **Test:** `DisturbedAttemptIT#slowlyPollingTaskWithAChannelFinishesUnderRepeatedPauses`, expected to fail.
