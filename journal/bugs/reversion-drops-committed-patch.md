# A reversion dropped a committed patch

- **Found by** a model tester, in an unreleased fix.
- **How it showed:** An edge ran `git am` unless its commit existed. After one failure, builds succeeded with the unpatched source.
- **Cause:** The reversion reset the work tree and left the commit.
- **Fix:** The reversion of [vendored-patch-repeated-after-undeclared-change](vendored-patch-repeated-after-undeclared-change.md) was undone.
- **Test:** None in the project, since the code is gone. The tester's script passes.
