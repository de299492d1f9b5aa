# A typed restart hit the wrong task

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** Another user's breakpoint changed the selected task under an open prompt, and the restart was accepted.
- **Cause:** The session took any breakpoint epoch for seen.
- **Fix:** An epoch counts as seen only when a new prompt appears. Cost: the first command after a hit in the background has to be repeated.
- **Test:** `PromptAnswersIT#restartThatWasTypedBeforeAnotherTasksHitIsRefused`
