# A file that an edge creates only once was replaced

- **Found by** a model tester, by reading the code.
- **How it showed:** `test -e F || (generate >T && mv T F)` replaced the F of an earlier build if that was not uploaded.
- **Cause:** The task found F absent, and a rename counted as ignoring the earlier file.
- **Fix:** What earlier builds have written is uploaded. For an excluded file or a credential, a rename after a test for the path is a conflict.
- **Tests:** `NinjaRecordsIT#edgeFindsItsEarlierOutputBesideTheUploadedPaths` and `#publishedFileThatIsNotUploadedIsReplacedOnlyByATaskThatIgnoresIt`.
- **Remainder:** [guarded-copy-replaces-excluded-output](guarded-copy-replaces-excluded-output.md).
