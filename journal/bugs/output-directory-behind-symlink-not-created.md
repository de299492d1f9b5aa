# An output directory behind a link was not created

- **Found by:** a model tester.
- **How it showed:** An edge whose output lay in a new directory behind a symbolic link failed with "No such file or directory".
- **Cause:** The worker skipped such a parent.
- **Fix:** It resolves the links in the task's layers, and creates the directory that they lead to. That also holds for depfiles and
  response files.
- **Test:** `NinjaEdgeFilesIT#createsAnOutputDirectoryBehindSymbolicLinks`
