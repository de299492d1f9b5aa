# After a change of leader, a retired worker stopped retention

- **Found by:** A model tester.
- **Symptom:** The target for the workers' memory fell by a third, no run was deleted, and the user was refused.
- **Cause:** That capacity was known only from audits, so a new leader had none for a worker that was down, and its measurement stayed incomplete.
- **Fix:** The registration has the capacity, as it has that of the disk.
- **Test:** `DiskUsageTest#countsTheMemoryOfAWorkerThatThisLeaderHasNeverReached`.
- **Cost:** A worker that was last registered by an earlier release still has to return or be removed.
