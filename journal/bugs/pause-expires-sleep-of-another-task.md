# A pause used up the sleep of a task that served as another's timeout

- **Found by** a model tester.
- **How it showed:** A task ran `sleep 8`, and then sent a message or let a dependent receiver start. After a pause of 10 s that preceded the message of a job of 3 s, and the changed result was kept.
- **Cause:** The kernel restarts a sleep with its original deadline, and a lone sleep counted only if a `receive` of [the same attempt](pause-expires-sleep-that-waits-for-another-task.md) timed out.
- **Fix:** In a task that sends, or has dependents in a run with channels, `SleepExtender` restarts the sleep with the remainder that the kernel stored at the stop, or moves Python's deadline by the length of the stop. Nothing runs again. A sleep without a remainder, such as `usleep`, disturbs the attempt once it has lost over 2 s.
- **Why not everywhere:** A longer sleep could make a clock reader miss a deadline that it would have met, so those attempts keep the old rules. Other tasks have no receiver to race.
- **Rejected:** Counting every such sleep would rerun plain shell commands, which must survive a pause. Holding the task's next call for the lost time would delay the message of a polling loop by the sum of all its shortened intervals.
- **Cost:** Such a task sleeps on after the resume, so a `timeout` around the sleep can now expire and cause a rerun. A compiled program's `usleep` can cause a rerun, also if no receiver is downstream of the task's dependents. The attempt's specification has a new field.
- **Remainder:** [fourth-attempt-with-channel-keeps-changed-result](fourth-attempt-with-channel-keeps-changed-result.md)
- **Test:** `DisturbedAttemptIT#pauseDoesNotShortenTheSleepOfAWatchdog`, `#pauseDoesNotShortenTheSleepOfAReceiversDependency` and `DisturbanceTest#sleepsBeforeAReceiverExcludeStoppedTime`. `DisturbedAttemptIT#watchdogWhoseSleepAPauseHasShortenedChangesNoResult` holds the job until the watchdog has ended, so only a rerun passes it. It now sleeps with `usleep`.
