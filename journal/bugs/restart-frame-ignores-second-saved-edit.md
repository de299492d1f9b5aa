# Restart Frame ignored a second saved edit

- **Found by** a model tester.
- **How it showed:** After one Restart Frame with an edited command, an edit that was saved before the next attach was silently ignored.
- **Cause:** For an overridden part the adapter compared the file with itself as of the attach, so that it would not undo an override from the command line.
- **Fix:** A run's status gives the submitted value of each overridden part. An override stays only if the file has that value, and had it at the attach.
  An edit that was reverted before the attach looks the same, so the console names each override that stays.
- **Test:** `editors/vscode/test/adapter.test.js`, "an edit is applied although an earlier restart has set the same parts"
