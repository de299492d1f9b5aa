# A stalled save expired a `receive`

- **Found by** a model tester.
- **How it showed:** The worker that took only second copies stalled for 9 s. A sender started late, and the run succeeded without rows.
- **Cause:** The leader looked only at the worker that ran a dependency.
- **Fix:** While any worker is silent, the receivers downstream of a task that saves its result are held.
- **Test:** `UpstreamRerunTest#receiverOutlastsASaveThatWaitsForASilentWorker`
- **Cost:** They are held even if that save uses another worker.
- **Not covered:** The time until the leader detects the silence, the time after the fence, and a peer that only the saving worker does not reach.
