# A guarded `cp` replaced an excluded output

- **Found by** a model tester, by reading the code, and reproduced by a model. It remained of [guarded-output-replaced-in-each-build](guarded-output-replaced-in-each-build.md).
- **How it showed:** `test -e F || cp T F` replaced the excluded F of an earlier build among the sources, and the build succeeded.
- **Cause:** `cp` tests for its destination itself, so the calls were those of a plain `cp`, which may replace an unedited output.
- **Fix:** A test by another thread than the one that creates the file counts as a guard (`ExistenceTests`). The file is then kept and named.
- **Test:** `NinjaRecordsIT#publishedFileThatIsNotUploadedIsReplacedOnlyByATaskThatIgnoresIt`.
- **Limit:** `cp -n` makes the same calls as `cp` for an absent destination, in one thread. It replaces the unedited output, as in a clean build.
