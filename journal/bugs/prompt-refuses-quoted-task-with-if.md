# `break` refused a quoted task with the word `if`

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** "unclosed quote or escape".
- **Cause:** The line was split before its quotes were read.
- **Fix:** It is split at the first `if` outside quotes.
- **Test:** `PromptAnswersIT#quotedTaskMayContainTheWordIf`
