# Concurrent builds in one work tree failed

- **Found by:** a model tester.
- **How it showed:** Two build directories of one work tree were built at once, and one command failed to upload the other's state or
  outputs.
- **Cause:** Only the command's own state directory was excluded, and a changing file ended the command.
- **Fix:** The scan omits every `.freezeframe-ninja`, and handles changing files as in
  [log-in-work-tree-refuses-build](log-in-work-tree-refuses-build.md).
- **Test:** `RootScannerTest#omitsTheStateOfEveryBuildDirectory`, and the tests of that entry
