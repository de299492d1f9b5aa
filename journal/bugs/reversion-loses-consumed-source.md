# A reversion lost a text that an edge had moved

- **Found by** a model tester, in an unreleased fix.
- **How it showed:** An edge appended `NEWS.next` to `CHANGELOG` and deleted it. After the user had written a new `NEWS.next`, the first text was in no file.
- **Cause:** The reversion reset the destination, and could not restore the source.
- **Fix:** The reversion of [vendored-patch-repeated-after-undeclared-change](vendored-patch-repeated-after-undeclared-change.md) was undone.
- **Test:** `NinjaSourceEditsIT#rerunKeepsTheTextThatAnEarlierExecutionHasMoved`.
