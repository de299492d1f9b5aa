# A reversion deleted the only backup of a source

- **Found by** a model tester, in an unreleased fix.
- **How it showed:** An edge moved a file to a backup once. After an edit of the new file, the backup held that edit instead of the original.
- **Cause:** The reversion deleted the backup, and left the edited file alone.
- **Fix:** The reversion of [vendored-patch-repeated-after-undeclared-change](vendored-patch-repeated-after-undeclared-change.md) was undone.
- **Test:** `NinjaSourceEditsIT#rerunKeepsTheBackupThatAnEarlierExecutionHasMade`.
