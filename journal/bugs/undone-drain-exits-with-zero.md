# `drain` exited with 0 after its drain had been undone

- **Found by** a model tester, at 5adff8b7.
- **How it showed:** `drain && systemctl restart` would kill running tasks.
- **Cause:** Every state but `draining` counted as success.
- **Fix:** Only `drained` does.
- **Test:** `UndoneDrainIT#waitingDrainFailsIfAnotherCommandUndoesIt`
