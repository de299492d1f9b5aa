# An emptied worker with an unreachable port counted as a copy

- **Found by:** a model tester.
- **How it showed:** After 100 s one copy existed and two were listed.
- **Cause:** A copy that awaited its audit counted without a limit.
- **Fix:** It counts only while its worker is reachable and has not failed that audit.
- **Test:** `StorageMaintenanceTest#replacesTheCopyOfARestartedHolderThatCannotBeAudited`
