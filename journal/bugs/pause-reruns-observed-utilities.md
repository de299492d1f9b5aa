# A pause reruns utilities whose reads are observed (open)

- **Found by:** a model tester.
- **How it showed:** Twenty short pauses of a Ninja edge that ran `find | sort` caused one rerun.
- **Cause:** A stop leaves a gap in the IDs of the seccomp listener. `SignalInterruptions` cannot tell it from a call that a handler has
  failed, and `sort` has such a handler.
- **Fix:** None has been tried. The result is right.
- **Test:** `CompletedCallIT#pauseDoesNotRerunUtilitiesWhoseReadsAreObserved`, expected to fail
