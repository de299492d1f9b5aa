# The adapter kept a mistyped source forever

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** Every later Restart Frame failed.
- **Cause:** Staged sources were cleared only by a successful restart.
- **Fix:** A restart that cannot apply them discards them, and says so.
- **Test:** `editors/vscode/test/adapter.test.js`, "a mistyped source fails one restart only"
