# A dated output of another build directory failed every build

- **Found by** a model tester.
- **How it showed:** Debug and Release generate one header with a date among the sources. After Debug, Release and Debug, every build failed until it was deleted.
- **Cause:** The fix of [declared-output-edit-overwritten](declared-output-edit-overwritten.md) used a changed output only if the run had written the earlier version again.
- **Fix:** It also does if the edge has read the same files as before. One build still fails, since the file may be an edit. That belongs to [branch-switch-keeps-other-declared-output](branch-switch-keeps-other-declared-output.md), so the finder's script still fails.
- **Test:** `NinjaSourceEditsIT#otherVersionOfADatedDeclaredOutputFailsOnlyOneBuild`.
