# A cache hit skipped an acknowledged breakpoint

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** A task with an installed breakpoint succeeded from the cache without a hit.
- **Cause:** Breakpoints were checked only when the lookup began.
- **Fix:** The verdict checks them again when it is applied, and then has the task executed.
- **Test:** `LateDecisionsTest#cacheHitExecutesIfABreakpointWasSetDuringItsLookup`
