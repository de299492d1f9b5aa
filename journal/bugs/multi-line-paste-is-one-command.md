# A multi-line paste at the prompt ran as one command

- **Found by** a model tester.
- **How it showed:** After pasting `shell touch go` and `continue`, both lines ran in the sandbox.
- **Cause:** The line editor returns a bracketed paste as one string.
- **Fix:** Each line is a command, as in a script. Ctrl-C discards the remaining lines.
- **Test:** `PromptAnswersIT.eachLineOfAPasteIsACommand`
- **Cost:** A pasted `shell` command has to be on one line, as a typed one does.
