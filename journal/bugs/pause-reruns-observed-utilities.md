# A pause reran utilities whose reads are observed

- **Found by:** a model tester.
- **How it showed:** Twenty short pauses of a Ninja edge that ran `find | sort` caused one rerun.
- **Cause:** A stop leaves a gap in the IDs of the seccomp listener. `SignalInterruptions` cannot tell it from a call that a handler has
  failed, and `sort` has such handlers.
- **Fix:** The handlers of `sort`, `csplit` and `xz` for the kernel's signals get `SA_RESTART`, as those of shells do. They only clean up or
  request a progress report. Among the common tools that were run under `strace`, only `sort` and `xz` installed one.
- **Test:** `CompletedCallIT#pauseDoesNotRerunUtilitiesWhoseReadsAreObserved`
