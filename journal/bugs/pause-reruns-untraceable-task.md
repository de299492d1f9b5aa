# A pause reruns a task that the worker may not trace (partly open)

- **Found by:** a fixer, as a cost of examining system calls.
- **How it showed:** Every pause reran the task, even a compiler.
- **Cause:** Without the permission to trace, the worker can read neither a thread's registers nor its `syscall` file.
- **Fix:** Compilers, utilities and shells repeat a short transfer, so they are trusted by the path of their executable, which Yama does not
  hide. `dd`, `unzip` and tools outside the distribution's directories are not.
- **Test:** `CallJudgeTest`; `CompletedCallIT#pauseDoesNotRerunATaskThatTheWorkerMayNotTrace` for what is open. The test machine has no Yama.
- **Still open:** Any other program, and any process that is not dumpable, which also hides its executable. What procfs then shows is the
  same for a sleep as for a write that will return a short count, so keeping the attempt could keep a wrong result.
