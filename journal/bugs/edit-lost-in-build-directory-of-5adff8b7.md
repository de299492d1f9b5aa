# `--env` overwrote an edit in a build directory of an earlier release

- **Found by** a model tester, in an unreleased fix.
- **How it showed:** A build with another variable extracted an archive over an edit, and succeeded.
- **Cause:** The earlier record has no hash of the command alone, which counted as a changed command.
- **Fix:** It counts as unknown, so the edit is kept.
- **Test:** `NinjaSourceEditsIT#recordOfAnEarlierReleaseDoesNotMakeAVariableAChangedCommand`.
