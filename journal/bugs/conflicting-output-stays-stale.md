# The build after a conflict succeeded with a stale file

- **Found by** a model tester.
- **How it showed:** One build failed and named a file that was not uploaded. The next had no work to do, and the file was outdated.
- **Cause:** The edge was recorded as built, and it does not observe its files among the sources.
- **Fix:** `ConflictRecords` marks every writer of a version that was left out, so it executes in each build until the file can be written. The scan also uploads
  what earlier builds have written beside the uploaded paths, so only excluded files and credentials still conflict.
- **Test:** `NinjaRecordsIT#buildAfterAConflictDoesNotSucceedWithAStaleFile`.
