# A drain left the logs of killed attempts behind

- **Found by:** a model tester.
- **How it showed:** After `drained` and a shutdown, the log was gone.
- **Cause:** It was in a local bundle that no run listed.
- **Fix:** The leader records that bundle as `archived_log`, repair copies it, and a drain waits for both. Cost: two records and a replication for each such attempt.
- **Test:** `BrokenStoreIT#theLogOfAKilledAttemptSurvivesTheRetirementOfItsMachine`
