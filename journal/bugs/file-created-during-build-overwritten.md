# An output replaced a file that was created during the build

- **Found by:** a model tester.
- **How it showed:** The user wrote `settings.conf` after the submission, and a task that had found it absent replaced it with a template.
- **Cause:** Conflicts were checked only for regular files with a submitted digest.
- **Fix:** `OutputPublisher` reduces the results to one change per path, and `ConflictCheck` admits it only if the local path has the
  submitted version, the new one, or one that a publication has written. Absent is a version, and a path that was not uploaded was absent.
- **Test:** `NinjaLocalFilesIT#keepsAndNamesAPathThatHasChangedSinceTheSubmission`
