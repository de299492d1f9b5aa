# A pause reran a script with an EXIT trap and the number 17

- **Found by:** a model tester, in the new tracer and its rules.
- **How it showed:** `trap ... EXIT; head -n 17` counted as a trap for SIGCHLD.
- **Cause:** The pattern accepted the number anywhere after a `trap` or a quote.
- **Fix:** The number counts only among the conditions that follow the action of a `trap`.
- **Test:** `DisturbanceTest#stopOfAnyLengthDisturbsItsObservers`
