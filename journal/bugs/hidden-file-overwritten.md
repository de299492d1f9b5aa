# An output replaced a file that was not uploaded

- **Found by:** a model tester.
- **How it showed:** An edge appended to an excluded file, which it saw as absent. The build succeeded, and the file had only the new line.
- **Cause:** Conflicts were checked only for paths with a submitted digest.
- **Fix:** `OutputPublisher` reduces the results to one change per path, and `ConflictCheck` admits it only if the local path has the
  submitted version, the new one, or one that a publication has written. Absent is a version, and a path that was not uploaded was absent.
- **Test:** `NinjaLocalFilesIT#keepsAndNamesAFileThatWasNotUploaded`, `#replacesItsOwnEarlierOutputThatWasNotUploaded`
- **Cost and limits:** Each path is examined twice, and `.freezeframe-ninja/publication` records every written version. An output that is
  not uploaded and that another tool or an earlier release wrote must be deleted once. No system call compares and renames at once, so an
  edit between the last `lstat` and the rename is not seen.
