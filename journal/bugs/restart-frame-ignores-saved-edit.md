# Restart Frame ignored a saved edit

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** After `restart --env`, an edited command was not applied.
- **Cause:** Any override made the adapter compare the whole task with the file as of the session's start.
- **Fix:** Only the overridden parts are compared in that way.
- **Test:** `editors/vscode/test/adapter.test.js`, "an edit is applied although an earlier restart has set a variable"
