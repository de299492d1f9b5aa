# gdb through `exec` left a task in a frozen cgroup stopped for ever

- **Found by:** a model tester.
- **How it showed:** After gdb had been ended and the run resumed, the process stayed in state `T`.
- **Cause:** The SIGSTOP of `PTRACE_ATTACH` stays pending in a frozen cgroup, and took effect after the thaw.
- **Fix:** If `exec` has been used in the sandbox, the thaw first sends SIGCONT to each process that has such a signal pending and no
  tracer.
- **Test:** `DebugTest#thawContinuesProcessToWhichATracerHasAttachedDuringTheStop`
- **Cost and limits:** gdb still waits in its attachment until the resume.
