# A download of many files kept a stale output

- **Found by:** a model tester.
- **How it showed:** After a download of 20,400 files with similar names, the next one left the output of a task that had failed.
- **Cause:** Jackson refused the record's keys as colliding, and an unreadable record counts as empty.
- **Fix:** As for [valid-json-workflow-refused](valid-json-workflow-refused.md).
- **Test:** `OutputDirectoryTest#readsARecordWithManySimilarPaths`
