# A partitioned save expired a `receive`

- **Found by** a model tester.
- **How it showed:** The worker of a sender's dependency reached the leader, but for 12 s no other worker. `receive(timeout=9)` expired, and the run succeeded without rows.
- **Cause:** A save counted as delayed only while a worker was silent toward the leader.
- **Fix:** In a run with channels, `TransferMonitor` probes the worker's peers once a fetch or a save has lasted 0.5 s. If all stay silent for 2 s, the worker reports that, and the leader holds the receivers downstream.
- **Rejected on paper:** Using the report of unreachable peers. It follows a failed transfer, which can take 15 s, by another 5 s.
- **Test:** `UpstreamRerunTest#receiverOutlastsASaveOnAWorkerThatReachesOnlyTheLeader`
- **Cost:** A new field of `Assignment`, and up to eight probes a second for each slow transfer.
- **Not covered:** A transfer across a broken link, if [another peer answers](unrelated-partition-reruns-cycle-without-end.md).
