# After three disturbed attempts, a task with channels keeps a changed result (narrowed, open)

- **Found by** a model fixer, as the cost of [letting such a task finish](polling-task-with-channel-never-finishes.md).
- **How it shows:** In its fourth attempt a task gives a job eight sleeps of 1.5 s. Nine pauses use them up, and the result of that timeout is kept. A call whose [descriptor was replaced](pause-redirects-call-on-replaced-descriptor.md) is redirected likewise.
- **Cause:** The rules for both also match harmless programs, and a task with channels cannot defer pauses. So they end with its third disturbed attempt.
- **Fixed part:** From then on the worker [extends its sleeps](pause-expires-sleep-of-another-task.md), which needs no rerun. That covers `sleep`, Python and C's `sleep` in an attempt that reads no clock.
- **Still open:** Sleeps for which the kernel stores no remainder, such as `usleep`, those that the worker [does not extend](../virtual-time.md) for another reason, and replaced descriptors.
- **Failed attempt:** Counting both in every attempt was the earlier behavior: harmless tasks had 16 and 17 attempts, and ended only when the pauses did.
- **Ruled out by reasoning:** Repeating the whole `usleep` at each resume never ends under repeated pauses. An attempt that defers pauses would run on while its peers are frozen, so that its watchdog fires, or it waits for them and the freeze never completes.
- **Left to try:** Nothing known.
- **Test:** `DisturbedAttemptIT#pausesShortenNoLoopOfSleepsInTheFourthAttemptOfATaskWithAChannel` passes. `#pausesShortenNoLoopOfUsleepsInTheFourthAttemptOfATaskWithAChannel` is expected to fail.
