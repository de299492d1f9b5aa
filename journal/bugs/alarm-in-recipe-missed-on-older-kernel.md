# Before Linux 6.15, an alarm from a recipe expires unnoticed (partly open)

- **Found by:** a model reviewer, from a limit in the documents.
- **How it showed:** A recipe of `make` ran a wrapper that calls `alarm(8)` and `exec`. After a pause of 3 s the alarm ended the program
  early, and the task saved the result of that failure. The test gives the workers `-Dos.version=6.14`. No older kernel was run.
- **Cause:** The kernel shows nothing of an alarm, and only from 6.15 keeps the exit status of a process that another one has reaped.
- **Fix:** On an older kernel, a child of `make` or `ninja` counts as a clock reader, unless it is a standard tool, CMake or `sh -c`.
- **Cost:** There, pauses of over 2 s rerun a `make` that is running a clock-free program or script file.
- **Test:** `DisturbedAttemptIT#alarmInARecipeChangesNoResultOfAProgramBeforeLinux615`;
  `#alarmInARecipeChangesNoResultOfAUtilityBeforeLinux615` for what is open
- **Still open:** A wrapper around one of the exempt programs. Its process looks like that of any recipe, and compilers, `make` and plain
  commands have to survive a pause.
- **Prototype:** A C program made a stopped `sleep` with an inherited alarm execute `getitimer`, on Linux 7.3.

  | The process | Result |
  | --- | --- |
  | Stopped by SIGSTOP | It reported the alarm, and went on. |
  | In a frozen cgroup | It did not execute the call within 1 s. |
  | With a seccomp filter that forbids `getitimer` | SIGSYS killed it. |

- **Why the worker does not do that:** It works only with the signal freezer and without a filter of the task's own. It needs a `syscall`
  instruction in a thread that is computing, and a CPU for every compiler before its thaw. And it would run only on kernels on which nothing
  has been tested, in every paused build.
- **Left to try:** That injection in the worker, for the signal freezer and unfiltered processes, with tests on a kernel before 6.15.
