# `pause --ttl` released a breakpoint

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** A run that a failure breakpoint held was resumed after the TTL of a later pause, and failed.
- **Cause:** The TTL was set on a pause that the command had not begun.
- **Fix:** A TTL applies only to a new pause, or to one that already has a TTL. A hit that joins a pause removes its TTL.
- **Test:** `LateDecisionsTest#timeLimitDoesNotApplyToAnEarlierPauseWithoutOne`
