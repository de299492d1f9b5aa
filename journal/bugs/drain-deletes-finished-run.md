# A drain deleted a finished run

- **Found by:** A model tester.
- **Symptom:** Two runs took 33% of the disks. `drain` deleted the older one within seconds, without any submission.
- **Cause:** The replaced copies stay pinned, every pin was charged to its run, and the target was enforced in every pass.
- **Fix:** A run is charged for the two smallest copies of each bundle; further copies count toward the maximum only. The limits on count
  and size select a user's runs only when that user submits or finishes a run (`UserActivity`, `RetentionPlanner`). Unpinning the surplus
  copies was rejected, because a pin precedes its record and salvage needs them.
- **Test:** `DiskUsageTest#chargesARunForTwoCopiesAndCountsTheOthersTowardTheMaximum`,
  `CollectionPlanningTest#laterGrowthOfTheMeasuredSizesDeletesNothing`.
- **Cost:** Disks can stay above the target until the user is next active.
