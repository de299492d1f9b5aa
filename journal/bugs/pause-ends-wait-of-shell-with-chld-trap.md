# A pause ended the `wait` of a script with a CHLD trap

- **Found by:** a model tester.
- **How it showed:** dash went on before its job had ended, and 10 of 20 rows were saved.
- **Cause:** The detector assumed that shells act only on a child's exit, but dash runs the trap for its stop too.
- **Fix:** A shell other than bash that has a child disturbs if its scripts may trap SIGCHLD, or if one is unreadable and the shell is in
  `wait`. The kernel's state cannot tell, because dash always handles that signal.
- **Test:** `DisturbanceTest#stopOfAnyLengthDisturbsItsObservers`
- **Cost and limits:** Every stop reads the scripts of such shells.
