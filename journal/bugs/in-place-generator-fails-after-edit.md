# An in-place generator failed after an edit

- **Found by** a model tester, in an unreleased fix.
- **How it showed:** An edge updated one line of a file. After an edit of another line, every build that reran it failed.
- **Cause:** A second change of an edited file was refused, since an idempotent update makes the same calls as a patch.
- **Fix:** The reversion of [vendored-patch-repeated-after-undeclared-change](vendored-patch-repeated-after-undeclared-change.md) was undone.
- **Test:** None in the project, since the code is gone. The tester's script passes.
