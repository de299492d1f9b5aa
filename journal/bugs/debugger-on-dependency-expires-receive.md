# A debugger on a sender's dependency expires a `receive` (open)

- **Found by** a model tester.
- **How it shows:** gdb attaches to the producer of a pending sender in a pause, and stays for 16 s after the resume. The receiver times out, and the run succeeds with 0 of 5 rows.
- **Cause:** A debugger's stop is announced only on the stopped task's own channels, so the leader does not hold the receivers behind its dependents.
- **Left to try:** Report the stop in `ActivityReport`, as in [held-receiver-expires-timeout-behind-its-output](held-receiver-expires-timeout-behind-its-output.md). No fix has been attempted.
- **Test:** `AttachedDebuggerIT#receiveDoesNotTimeOutWhileADebuggerStopsADependencyOfItsSender`, expected to fail.
