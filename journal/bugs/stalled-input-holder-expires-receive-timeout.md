# A stalled holder of an input expires a short `receive` (open)

- **Found by** a model tester.
- **How it showed:** A worker that held one copy of the sender's input stalled for 9 s. `receive(timeout=4)` expired, and the run succeeded without rows.
- **Cause:** While a worker was silent, only [a task that saved](stalled-save-expires-receive-timeout.md) counted as delayed.
- **Partial fix:** So does one that fetches its inputs. A new leader has no activities of a worker until that reconnects, so it exempts those tasks for 5 s. Otherwise every failover would hold every receiver.
- **Test:** `UpstreamRerunTest#receiverOutlastsAFetchThatWaitsForASilentWorker`, and `#shortReceiveOutlastsAFetchThatWaitsForASilentWorker`, which is expected to fail. So is `#shortReceiveOutlastsASaveOnAWorkerThatReachesOnlyTheLeader`, which the undone attempt had passed.
- **What remains:** The leader needs 5 s to detect the silence, so the case, with its timeout of 4 s, still fails.
- **Failed attempt:** Holding as soon as one peer of the fetching worker is silent for 1 s. That fixed the case, but [reran a cycle without end](unrelated-partition-reruns-cycle-without-end.md).
- **Left to try:** Probing only the worker that the fetch is reading from.
- **Cost:** Receivers are held even if the fetch uses another worker.
- **Not covered:** The time between the fence of both holders and the rebuild.
