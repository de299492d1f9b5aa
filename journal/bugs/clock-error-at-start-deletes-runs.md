# A wrong clock at a replica's start deleted finished runs

- **Found by** a model tester.
- **How it showed:** A follower restarted with its clock a day ahead and became the leader, or a single replica started once with its clock behind. Runs lost that much retention.
- **Cause:** After a replay, a clock that is ahead cannot be told from downtime, and retention counted both as age.
- **Fix:** A leader's first record gives the time that it has not measured, and the retention of each finished run starts that much later. Displayed times do not move.
- **Cost:** Downtime, and idle time before a restart, extend retention. The limits on count and size still apply.
- **Not covered:** A start from a snapshot that no log entry follows has no earlier time to compare with. Nobody has reproduced that.
- **Tests:** `ClockStepDetectorTest#timeThatOnlyTheWallClockShowsAfterAReplayIsReportedOnceAsUnmeasured`, `LateDecisionsTest#unmeasuredTimeExtendsRetentionAndRefusesTheDeletionInItsBatch`
- **Changed checker:** The simulator already ignored a change of `transition_time_ms` alone, which any run's record can cause. It ignores the new field likewise; seed 12 of `--storage` otherwise blamed one run for the restart of another.
