# An edge that depends on a directory of patches lost one

- **Found by** a model tester.
- **How it showed:** A checkout changed one patch and restored both sources. One build failed, and the next succeeded without the other patch.
- **Cause:** A directory with its recorded listing did not count as a changed input, so the restored source counted as an edit.
- **Fix:** A newer directory also counts if a file below it has changed.
- **Test:** `NinjaSourceEditsIT#changedFileOfADirectoryInputRepeatsAllPatches`.
