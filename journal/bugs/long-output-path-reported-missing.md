# An output with a long path was reported missing

- **Found by:** a model tester.
- **How it showed:** A command created its output at a path of 4,090 bytes, and failed with "the command did not create its output".
- **Cause:** Below the worker's directory the path exceeded `PATH_MAX`.
- **Fix:** `PathAliases` reaches such a file through a symbolic link to an ancestor, in a directory that the task does not see. Inputs and
  outputs of workflow tasks use it.
- **Test:** `LongPathsIT`
- **Cost and limits:** Clients and Ninja layers still need the whole path to fit, and otherwise fail with "File name too long".
