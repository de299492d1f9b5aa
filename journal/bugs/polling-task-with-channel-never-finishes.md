# Repeated pauses kept a clock-free task with a channel from finishing

- **Found by** a model tester, as a regression. The cases are `polling-task-with-channel-never-finishes`, `threaded-task-with-channel-never-finishes` and `breakpoints-rerun-polling-task-without-limit`.
- **How it showed:** Under pauses of 1.2 s, a task that polls with `sleep 1` had 17 attempts, and one that reads in a second thread had 16. Each ended only when the pauses did.
- **Cause:** The rules for [counted sleeps](short-pauses-shorten-countdown-loop.md) and [replaced descriptors](pause-redirects-call-on-replaced-descriptor.md) also match harmless programs. A task without channels escapes by deferring pauses, which a task with channels cannot do.
- **Fix:** Those rules are suspicions, which a task with channels counts only until it has had three disturbed attempts. They need not be consecutive, because the tasks on a cycle supersede each other's attempts.
- **Cost:** Such a task still runs up to four times. From then on [wrong results](fourth-attempt-with-channel-keeps-changed-result.md) are possible again, also after a `restart`. The attempt's specification has a new field.
- **Test:** `DisturbedAttemptIT#pollingTaskWithAChannelFinishesUnderRepeatedPauses` and `#threadedTaskWithAChannelFinishesUnderRepeatedPauses`
