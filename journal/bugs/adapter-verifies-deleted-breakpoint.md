# The adapter verified a deleted breakpoint

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** `verified: true`, and the run finished without a stop.
- **Cause:** It answered from its cache.
- **Fix:** It checks the run's breakpoints, and installs the breakpoint again.
- **Test:** `editors/vscode/test/adapter.test.js`, "a breakpoint that another window has deleted is installed again"
