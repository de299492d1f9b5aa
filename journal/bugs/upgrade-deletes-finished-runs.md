# An upgrade deleted finished runs

- **Found by:** A model tester.
- **Symptom:** After an upgrade from 81491b7 with disks that were 56% full, two of four runs were deleted without a submission.
- **Cause:** The new target of 40% applied to stored runs at once.
- **Fix:** The limits on count and size select a user's runs only when that user submits or finishes a run (`UserActivity`,
  `RetentionPlanner`). A new leader starts from the runs that it finds. A submission is refused only if the deletions that it causes would
  not suffice, since a user above the target could otherwise never cause them.
- **Test:** `CollectionPlanningTest#newLeaderDeletesNothingUntilTheUserSubmitsAndAdmitsThatSubmission`.
- **Cost:** A run that finishes just before a failover deletes nothing until its user is next active.
