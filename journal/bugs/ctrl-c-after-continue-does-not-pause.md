# Ctrl-C just after `continue` did not pause the run

- **Found by** a model tester.
- **How it showed:** The prompt abandoned the command, and the run kept running.
- **Cause:** Ctrl-C chose between a pause and an interrupt by the latest status event, which can arrive after the reply to the resume.
- **Fix:** A resume or step of the session counts as running until an event of its epoch arrives. A command that is interrupted before its request sends none.
- **Test:** `PromptAnswersIT.interruptBeforeTheReplyToContinuePausesTheRun`
