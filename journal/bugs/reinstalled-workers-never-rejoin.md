# Reinstalled workers could never join again

- **Found by:** A model tester.
- **Symptom:** With all workers reinstalled, every join was refused with "belongs to a live worker".
- **Cause:** A leader that hears from no worker fences none, and an unfenced ID is refused.
- **Fix:** A join request, or the hello of an incarnation that has to wait, fences that one worker if its lease has run out
  (`Leases.fenceIfExpired`).
- **Test:** `WorkerIdentityIT#reinstalledWorkerJoinsWhileNoOtherWorkerRuns`.
