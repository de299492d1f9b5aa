# A foreign SIGCONT let a frozen task execute

- **Found by:** a model tester.
- **How it showed:** The task wrote hundreds of heartbeats until the next verification. The documents listed this as an assumption.
- **Cause:** Any process of the same user can end a signal stop.
- **Fix:** The signal freezer confirms a stop only once the tracer holds every thread in a ptrace stop, which SIGCONT does not end.
- **Test:** `FreezerTest#foreignContinueSignalLetsNothingExecute`
- **Cost and limits:** A freeze needs one more wake-up of each thread and one more poll. A thread has only one tracer, so the hold is lifted
  while an `exec` is open in the task and for the process that `backtrace` reads; there the old assumption remains. A debugger on the
  worker's host can no longer attach to a frozen task except through `exec`. Choosing the cgroup freezer automatically was rejected, because
  an ordinary user rarely has a writable cgroup.
