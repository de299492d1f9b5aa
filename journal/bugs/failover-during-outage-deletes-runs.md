# A failover while workers were down deleted finished runs

- **Found by:** A model tester.
- **Symptom:** A new leader that reached only the smallest of three disks deleted two of four runs, which took under 1% of the total size.
- **Cause:** The capacity was the sum over the workers that this leader had audited.
- **Fix:** Each registration has the size of its file system, so the capacity is replicated state. Nothing is deleted for disk space while a
  size is unknown or a reachable worker is unaudited. The limits on count and size select a user's runs only when that user submits or
  finishes a run (`UserActivity`, `RetentionPlanner`).
- **Test:** `DiskUsageTest#countsTheDiskOfAWorkerThatThisLeaderHasNeverReached`, `#isIncompleteWithAnUnknownCapacityOrAnUnauditedWorker`,
  `CollectionPlanningTest#incompleteMeasurementDefersTheDeletion`.
- **Cost:** A worker of an earlier release that never returns defers deletion for disk space until it is removed. Submissions can be refused
  meanwhile.
