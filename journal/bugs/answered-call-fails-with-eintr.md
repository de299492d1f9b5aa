# A signal failed a call that the worker had answered

- **Found by:** A model fixer, when two tests of `RootObservationTest` each failed once under load.
- **Symptom:** A task's own timer failed its `access` with `EINTR`, and the worker noticed nothing. In a loop, that was 1 of 960 attempts, in which the worker had answered one call more than had succeeded.
- **Cause:** A thread that a signal has woken must take the filter's lock to withdraw its call. If the answer takes that lock first, the kernel accepts it and still fails the call. The IDs then have no gap.
- **Fix:** The filter has `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV`. In a C program with a listener of its own (Linux 7.3), 7 of 89,212 failed calls had been answered without it, and 0 of 89,287 with it.
- **Failed attempt:** Reading the thread's pending signals just before the answer. That program still missed 2 of 34,471, and suspected a fifth of the calls that succeeded.
- **Test:** `SystemCallHandlerTest#signalFailsNoCallThatTheHandlerHasReceived`. `#stopsAThreadThatWaitsForTheHandlerOnceItsCallHasBeenAnswered` replaces
  `#stopsAThreadThatWaitsForTheHandlerAndRestartsItsCall`, which required the interruption of a received call.
- **Cost:** A stop waits for the answer to a received call. That is long only while an unprivileged worker copies a large directory for a rename, or a lookup blocks.
- **Limits:** Linux has the flag from 5.19. Only 7.3 was measured, and older kernels may leave a part of the race.
