# An added directory replaced other tasks' sources

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** Another task was rebuilt from a local edit without `--source`.
- **Cause:** `--input` uploaded each regular file of a directory as a replacement for the whole run, and took any overlap with known files for the whole input.
- **Fix:** The client uploads one tree, which only the restarted task gets. Files in it that the run has keep their version.
- **Test:** `RestartInputsIT#directoryHasTheRunsVersionsOfItsFilesAndChangesNoOtherTask`
