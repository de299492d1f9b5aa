# A held run counted toward `retention-run-count`

- **Found by:** A model tester.
- **Symptom:** With a count of 1, a failure under `--on-failure hold` deleted the user's only successful run.
- **Cause:** The count was applied before the held runs were filtered out.
- **Fix:** Held runs are removed first.
- **Test:** `CollectionPlanningTest#heldRunDoesNotCountTowardTheRunCount`.
