# An error in a condition counted as false

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** `variables.queue.size > 1` on a published list never stopped.
- **Cause:** CEL's one error code for a missing attribute was always taken for an unpublished variable.
- **Fix:** The published maps record the keys that were not found in them, and only such a key makes the condition false.
- **Test:** `ConditionTest#reportsAnyErrorButAMissingKey`
