# Ctrl-C waited for a pending restart

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** The pause began after 9.6 s.
- **Cause:** The restart held the session's monitor until its reply.
- **Fix:** It holds the monitor only to build the request and to record the reply.
- **Test:** `PromptAnswersIT#interruptPausesTheRunWhileARestartIsPending`
