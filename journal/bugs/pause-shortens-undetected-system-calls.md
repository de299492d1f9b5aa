# A pause shortened calls that the detector did not list

- **Found by:** a model tester.
- **How it showed:** `writev`, a write to a FIFO, `MSG_WAITALL` and `sendfile` returned short counts, and the run succeeded.
- **Cause:** The detector listed the calls that a stop interrupts, and took all others for harmless.
- **Fix:** The list is inverted: a positive result counts as final only for the calls of `IndivisibleCall`, or if `Transfer` finds the count
  complete or normal. See `pause-truncates-python-pipe-output.md`.
- **Test:** `InterruptedCallTest`, `DisturbanceTest#stopOfAnyLengthDisturbsItsObservers`
