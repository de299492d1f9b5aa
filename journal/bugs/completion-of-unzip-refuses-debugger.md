# A debugger that was refused during a completion of `dd` or `unzip` went unnoticed

- **Found by:** a fixer, as a limit of [resumed-writer-stays-traced](resumed-writer-stays-traced.md).
- **How it showed:** After a resume, gdb in a script could not attach to a blocked `unzip`, and the result was kept.
- **Cause:** In a task without a seccomp filter, any process that ends during a completion may have been a debugger. That rule would rerun
  plain shell pipelines, so `dd` and `unzip` were exempt from it.
- **Fix:** One rule holds for all programs: an ended process counts only if a script names a tracer.
- **Test:** `InterruptedCallTest#completionOfAStandardToolBesideADebuggerDisturbs`; `PausedProgramsTest` for the plain pipelines
