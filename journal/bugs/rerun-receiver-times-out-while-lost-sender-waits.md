# A receiver's next attempt times out while its lost sender waits for a worker (open)

- **Found by** a model tester.
- **How it shows:** The only worker with the sender's label is down for 30 s. The run succeeds with 0 of 10 rows.
- **Cause:** The receiver starts again at the fence, and its timeout runs while the sender has no worker.
- **Left to try:** Defer such a receiver until its lost sender has been assigned, as `ReceiverDeferral` does for other reasons.
- **Test:** `UpstreamRerunTest#rerunReceiverOutlastsTheAbsenceOfItsSendersOnlyWorker`, expected to fail.
