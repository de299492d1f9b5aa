# A large added directory hung its task

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** With 50,000 files the specification timed out again and again.
- **Cause:** `--input` uploaded each regular file of a directory as a replacement for the whole run, and took any overlap with known files for the whole input. The list of inputs was quadratic in those.
- **Fix:** The client uploads one tree, which only the restarted task gets. Files in it that the run has keep their version.
- **Test:** `RestartInputsIT#directoryIsOneInputHoweverManyFilesItHas`
