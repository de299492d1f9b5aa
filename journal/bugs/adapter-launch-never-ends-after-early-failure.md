# A launch never ended after an early failure

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** `stopped`, and neither `exited` nor `terminated`.
- **Cause:** A first status of `failed` was taken for an attach.
- **Fix:** Only an attached session stays open on a failed run.
- **Test:** `editors/vscode/test/adapter.test.js`, "a launch ends although its run has failed before the first event"
