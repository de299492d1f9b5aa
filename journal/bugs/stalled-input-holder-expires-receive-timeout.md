# A stalled holder of an input expired a `receive`

- **Found by** a model tester.
- **How it showed:** A worker that held one copy of the sender's input stalled for 9 s. `receive(timeout=4)` expired, and the run succeeded without rows.
- **Cause:** While a worker was silent, only [a task that saved](stalled-save-expires-receive-timeout.md) counted as delayed.
- **Fix:** So does one that fetches its inputs. A new leader has no activities of a worker until that reconnects, so it exempts those tasks for 5 s. Otherwise every failover would hold every receiver.
- **Test:** `UpstreamRerunTest#receiverOutlastsAFetchThatWaitsForASilentWorker`
- **Insufficient attempt:** That rule alone left the case failing, because the leader needs 5 s to detect the silence. The [probes of the fetching worker](partitioned-save-expires-receive-timeout.md) need 1.5 s.
- **Cost:** Receivers are held even if the fetch uses another worker.
- **Not covered:** Those 5 s if the holder is no peer of the fetching worker, and the time between the fence of both holders and the rebuild.
