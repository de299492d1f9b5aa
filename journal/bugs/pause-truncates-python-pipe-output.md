# A pause truncated the output of unbuffered Python

- **Found by:** a model tester.
- **How it showed:** One pause of 0.1 s left 12,775 of 200,000 rows, and the run succeeded.
- **Cause:** A stop ends a blocked `write` with a short count. The detector trusted every known program to repeat the call, although it knew
  only that they read no clock.
- **Fix:** The trust is deleted. Before a thaw, `TaskTracer` seizes the threads with ptrace and `CallJudge` reads each call's result
  register. A call continues only if that proves it unaffected. A shortened transfer is completed in the task's own thread, and anything
  else disturbs.
- **Test:** `PausedProgramsTest#stopsChangeNoOutput`, `InterruptedCallTest#blockedTransferReturnsItsFullCountAfterSeveralStops`
- **Cost and limits:** One more thread per sandbox that has been stopped. A worker that may not trace its tasks reruns every stopped one. No
  debugger can attach to a thread while its call is completed. The AArch64 fallback is untested. Restarting a timed `epoll_wait` was
  rejected: its timeout would begin anew, so repeated pauses could postpone it for ever.
