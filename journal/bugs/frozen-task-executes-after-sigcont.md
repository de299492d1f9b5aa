# A foreign SIGCONT let a frozen task execute

- **Found by:** a model tester.
- **How it showed:** The task wrote hundreds of heartbeats until the next verification. The documents listed this as an assumption.
- **Cause:** Any process of the same user can end a signal stop.
- **Fix:** The signal freezer confirms a stop only once the tracer holds every thread in a ptrace stop, which SIGCONT does not end.
- **Test:** `FreezerTest#foreignContinueSignalLetsNothingExecute`
- **Cost and limits:** A freeze needs one more wake-up of each thread and one more poll. A thread has only one tracer, so the hold is lifted
  for a debugger, where the old assumption remains (`sigcont-continues-task-with-open-exec.md`). A debugger on the
  worker's host can no longer attach to a frozen task except through `exec`. Choosing the cgroup freezer automatically was rejected, because
  an ordinary user rarely has a writable cgroup.
- **Measured:** Medians of 60 pauses of 16 tasks on two workers, as root, old and new side by side three times, on a machine with a load
  average of 70 to 170. They include the tracer's other work. The freeze rose from 16 to 20 ms to 37 to 48 ms with the signal freezer, and
  from 12 to 17 ms to 30 to 49 ms with the cgroup freezer. From the resume request to a task's first write took 25 to 37 ms before and 26 to
  36 ms after.
