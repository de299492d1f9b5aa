# The exit signal of a raw `clone` failed an observed call

- **Found by:** A model fixer, from a lead that `untracked-signal-fails-observed-call` had left.
- **Symptom:** The children of a program sent SIGUSR1 at their exit. Its `access` failed with `EINTR`, and the result was kept.
- **Cause:** `clone` and `clone3` did not count as sources of signals.
- **Fix:** The filter reports a `clone` with such a signal, and every `clone3`, whose arguments it cannot read.
- **Test:** `RootObservationTest#detectsACallThatAnySignalHasFailed`.
- **Cost:** In an observed task, each thread and each `posix_spawn` of a recent glibc takes one more notification.
