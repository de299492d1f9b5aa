# A directory input let an edge overwrite an edit

- **Found by** a model tester.
- **How it showed:** An edit of a declared output among the sources was lost, and the build succeeded, if the edge depended on a directory.
- **Cause:** The record has the listing of such an input. Its entry was looked up instead, so it always counted as changed.
- **Fix:** A directory is compared by the files that the edge has read in it.
- **Test:** `NinjaSourceEditsIT#unchangedDirectoryInputKeepsTheEditOfADeclaredOutput`.
