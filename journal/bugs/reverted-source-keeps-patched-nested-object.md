# A nested build kept the object of a reverted source

- **Found by** a model tester, in an unreleased fix.
- **How it showed:** After a hunk had been dropped from a patch, the program still had it.
- **Cause:** The restored file had its old modification time.
- **Fix:** The reversion of [vendored-patch-repeated-after-undeclared-change](vendored-patch-repeated-after-undeclared-change.md) was undone.
- **Test:** None in the project, since the code is gone. The tester's script passes.
