# A failed edge reverted a source

- **Found by** a model tester, in an unreleased fix.
- **How it showed:** An idempotent fixer failed for an unrelated reason, and the source had its old content afterwards.
- **Cause:** Every failure counted as one on the earlier patch.
- **Fix:** The reversion of [vendored-patch-repeated-after-undeclared-change](vendored-patch-repeated-after-undeclared-change.md) was undone.
- **Test:** `NinjaSourceEditsIT#failedRerunLeavesTheSourceThatItsEdgeHasUpdated`.
