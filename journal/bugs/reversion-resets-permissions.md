# A reversion reset the mode of a source

- **Found by** a model tester, in an unreleased fix.
- **How it showed:** A patched file of mode 600 became 644 again.
- **Cause:** The reversion wrote the recorded mode.
- **Fix:** The reversion of [vendored-patch-repeated-after-undeclared-change](vendored-patch-repeated-after-undeclared-change.md) was undone.
- **Test:** None in the project, since the code is gone. The tester's script passes.
