# A late breakpoint hit was never shown

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** A hit that joined a frozen epoch was released by the next `continue`.
- **Cause:** The session ignored a status with the same epoch and state, and a resume released all hits.
- **Fix:** A status with more hits is reported, and a resume or step names the number of hits that were shown.
- **Test:** `LateDecisionsTest#resumeIsRefusedIfAHitHasJoinedTheEpochSinceItWasShown`
