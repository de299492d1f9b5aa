# The restart dialog ran a command that it had never shown

- **Found by** a model tester.
- **How it showed:** After a refusal for another window's restart with `--command`, the user put the original command back, and the other window's command ran.
- **Cause:** While its text was edited, the form kept its old idea of the task's command, and it omits a command that equals that.
- **Fix:** The form always records the current command, and never replaces text that the user has typed.
- **Test:** `web/src/test/js/command-tests.js`, "a restart runs the command that its dialog shows, after another window's"
