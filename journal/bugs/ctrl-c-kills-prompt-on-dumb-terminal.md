# Ctrl-C killed the prompt on a dumb terminal

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** The run went on, and a temporary cluster was deleted. In `exec` the session ended.
- **Cause:** JLine's dumb terminal has neither signal handlers nor a raw mode.
- **Fix:** The prompt registers the signal itself whenever its input is a terminal whose console does not. `exec` opens the local terminal with a fixed type.
- **Test:** `PromptAnswersIT#interruptOnADumbTerminalPausesTheRunOrReachesTheCommand`
