# A failover failed a Ninja build if any worker lacked overlays

- **Found by:** A model tester.
- **Symptom:** After the leader was restarted, the run failed with "a Ninja build needs overlay mounts".
- **Cause:** A new leader knew only the workers that had reconnected, and took that for a cluster without overlays.
- **Fix:** The scheduler starts from all registered workers. For the same reason, a worker that is low on disk space no longer gets tasks
  while a better one reconnects.
- **Test:** `NodeLossRaceTest#newLeaderWaitsForTheWorkerWithOverlaysToReconnect`, `WorkerPoolTest#skipsItWhileAnotherWorkerReconnects`.
