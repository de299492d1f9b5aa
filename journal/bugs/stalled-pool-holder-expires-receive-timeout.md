# A stalled holder of a pool slot expired a `receive`

- **Found by** a model tester.
- **How it showed:** The sender waited for the pool slot of a task whose worker stalled for 9 s. `receive(timeout=7)` expired, and the run succeeded without rows.
- **Cause:** A ready task counted as delayed only if it was lost or matched no worker.
- **Fix:** So does one that waits for its pool, or for a worker with its labels, while a task of its run occupies such a slot on a silent worker.
- **Test:** `UpstreamRerunTest#receiverOutlastsTheSilenceOfAWorkerThatHoldsThePoolSlotOfItsSender`
- **Rejected on paper:** Counting the wait for any free worker. On a busy cluster, the silence of one worker in 2,000 would rerun every receiver that may read a clock.
- **Not covered:** That wait, the time until the leader detects the silence, and the rerun of the holder after a fence.
