# A debugger on a sender's dependency expired a `receive`

- **Found by** a model tester.
- **How it showed:** gdb attached to the producer of a pending sender in a pause, and stayed for 16 s after the resume. The receiver timed out, and the run succeeded with 0 of 5 rows.
- **Cause:** A debugger's stop was announced only on the stopped task's own channels, so the leader did not hold the receivers behind its dependents.
- **Fix:** The worker reports the stop at once as `awaits_held_sender`, as in [held-receiver-expires-timeout-behind-its-output](held-receiver-expires-timeout-behind-its-output.md).
  It does so in a pause too, so the hold is in place at the resume.
- **Test:** `AttachedDebuggerIT#receiveDoesNotTimeOutWhileADebuggerStopsADependencyOfItsSender`
- **Cost:** A held receiver that may read a clock runs again after a stop of over 2 s.
