# A debugger script exited with 0 after a failure

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** `continue` to a failed run and a partial `pause` both gave 0.
- **Cause:** Only refused commands set the exit code.
- **Fix:** Otherwise the last wait sets it. The first one would not do, since `pause` may return before the `wait` that completes the freeze.
- **Test:** `PromptAnswersIT#scriptExitsWithTheOutcomeOfItsLastWait`
