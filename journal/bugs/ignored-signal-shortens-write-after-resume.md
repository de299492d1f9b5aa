# An ignored signal shortened another thread's write after a resume

- **Found by:** a model tester, in the new tracer.
- **How it showed:** While the main thread's write was being completed, its children exited, and another thread's write returned 65,536 of
  1,048,576 bytes. The run succeeded.
- **Cause:** The kernel queues an ignored SIGCHLD for a traced thread, and wakes another thread while the traced one is trapped.
- **Fix:** In a process with several threads and no SIGCHLD handler, a shortened call of a thread that has children disturbs.
- **Test:** `InterruptedCallTest#writerWhoseChildCouldWakeAnotherThreadDisturbs`
- **Cost and limits:** Such a task runs again. For a signal that `kill` sends, see `ignored-signal-shortens-write.md`.
