# An ignored signal from `kill` shortened another thread's write

- **Found by:** a fixer, as what remained of `ignored-signal-shortens-write-after-resume`.
- **How it showed:** While the main thread's write was being completed, SIGWINCH made another thread's write return a short count.
- **Cause:** The kernel queues an ignored signal if its target is traced, and wakes another thread while that one is trapped. The main
  thread is the target of every signal to a process.
- **Fix:** A shortened call in the main thread of a process with several threads disturbs. `sort` and `xz` are not affected, because the
  calls of programs that repeat a short write are no longer completed.
- **Test:** `CompletedCallIT#ignoredSignalDuringACompletionShortensNoWriteOfAnotherThread`,
  `InterruptedCallTest#mainThreadWriterBesideAnotherThreadDisturbs`
- **Cost:** Such a task runs again, for example Node or a Python script with threads.
