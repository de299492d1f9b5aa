# The prompt denied the variables of an unreachable task

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** "No published variables." after a crash of its worker.
- **Cause:** `complete` was ignored.
- **Fix:** The prompt and the adapter answer with an error that names the cause.
- **Test:** `PromptAnswersIT#variablesOfAnUnreachableTaskAreUnknown`
