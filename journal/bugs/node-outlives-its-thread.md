# A node continued after one of its threads had died

- **Found by:** A model reviewer, by reading the code.
- **Symptom:** In a test process: an exception ended a `BackgroundLoop`, such as the disk monitor, and the node kept running.
- **Cause:** No node had a handler for uncaught exceptions.
- **Fix:** An uncaught exception halts the node with exit code 70, except during shutdown. The coordinator's prefetching and its search for
  verdicts log theirs, because a run's own data would otherwise halt one leader after another.
- **Test:** `NodeCommandTest#uncaughtExceptionHaltsTheNode`.
