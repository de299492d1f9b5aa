# Stop did nothing on a failed run

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** No `terminated` event followed.
- **Cause:** The event came only from a change of the run.
- **Fix:** Stop on a finished run ends the session at once.
- **Test:** `editors/vscode/test/adapter.test.js`, "Stop ends a session that is attached to a failed run"
