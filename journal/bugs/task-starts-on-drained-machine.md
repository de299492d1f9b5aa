# A task started on a drained machine

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** The status went from `drained` back to `draining`.
- **Cause:** An assignment that followed the drain in the log was accepted.
- **Fix:** From log format 3 on it is refused.
- **Test:** `LateDecisionsTest#assignmentToADrainedMachineIsRefused`
