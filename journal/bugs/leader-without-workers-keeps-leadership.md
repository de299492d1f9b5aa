# A leader that reached no worker never handed over

- **Found by:** A model tester.
- **Symptom:** Both followers reached it and every worker, and no run made progress.
- **Cause:** Raft keeps a leader that has a quorum, and followers ignored the requests of workers.
- **Fix:** The leader transfers leadership to a follower that at least half of the workers ask in vain, if more are connected to it
  (`IsolationMonitor`). Counting leases instead was rejected: stalled workers, or ones that wait for their fence, would move leadership
  without end.
- **Test:** `ReplicaIT#leaderThatNoWorkerReachesTransfersItsLeadership`, `IsolationMonitorTest`.
