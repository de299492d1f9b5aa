# Running workers ignored a single replica that was restored from a backup

- **Found by:** A model tester.
- **Symptom:** They stayed `unreachable`, without a message, until each was restarted.
- **Cause:** A worker drops offers of a lower term, which normally come from a deposed leader.
- **Fix:** A leader that learns of a later session confirms its quorum, which a deposed one cannot, and then tells that incarnation to exit.
  The worker cannot continue, because the restored log reuses the IDs of its runs and epochs. A restored replica that has already passed the
  worker's term is not detected, so the guide asks for a restart of all workers.
- **Test:** `WorkerIdentityIT#workersExitIfTheOnlyReplicaIsRestoredFromABackup`.
