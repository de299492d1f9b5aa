# `backtrace` continued a job that the task had suspended

- **Found by:** a model tester.
- **How it showed:** A job that was stopped by SIGTSTP executed in a `frozen` run, and after the resume.
- **Cause:** gdb sends SIGCONT at its detach if the first stop that it saw was not SIGSTOP.
- **Fix:** The tracer reads the process's stop signal first. Unless that is SIGSTOP, the process is listed without stacks.
- **Test:** `DebugTest#backtraceLeavesJobSuspendedThatTheTaskHasSuspended`
