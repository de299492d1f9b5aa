# A build restored a source that the user had deleted

- **Found by:** a model tester.
- **How it showed:** `git checkout` deleted a script during a run whose edge ran `chmod +x` on it. The script came back, and later builds
  used it.
- **Cause:** A local deletion did not count as a change.
- **Fix:** `OutputPublisher` reduces the results to one change per path, and `ConflictCheck` admits it only if the local path has the
  submitted version, the new one, or one that a publication has written. Absent is a version, and a path that was not uploaded was absent.
  Only a declared output is written again after a deletion.
- **Test:** `NinjaLocalFilesIT#keepsAndNamesAPathThatHasChangedSinceTheSubmission`
