# Another user's run deleted a finished run

- **Found by:** A model tester.
- **Symptom:** Bob's long run finished, and the oldest of Alice's three later runs was deleted.
- **Cause:** Shares were computed in every pass, over runs in order of submission, although a run counts only once it has finished.
- **Fix:** The limits on count and size select a user's runs only when that user submits or finishes a run (`UserActivity`,
  `RetentionPlanner`). Runs that finish afterwards do not count for that selection.
- **Test:** `CollectionPlanningTest#earlierRunOfAnotherUserThatFinishesLaterDeletesNothing`.
