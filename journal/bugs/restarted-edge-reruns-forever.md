# A restarted edge ran again without end

- **Found by** a model tester, in the fix of restart-command-links-previous-library.
- **How it showed:** An edge that updates a host file that it reads executed 272 times in 20 s. So did a compile on machines with unequal system headers (restarted-edge-reruns-forever-on-unequal-machines).
- **Cause:** The fresh result of a task with an override was compared like an old one, host files included.
- **Fix:** It is compared only if its files have changed since it executed.
- **Test:** `NinjaRestartIT#restartedEdgeExecutesOnceAlthoughItChangesAHostFileThatItReads`
