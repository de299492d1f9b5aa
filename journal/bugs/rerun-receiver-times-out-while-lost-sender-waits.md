# A receiver's next attempt timed out while its lost sender waited for a worker

- **Found by** a model tester.
- **How it showed:** The only worker with the sender's label was down for 30 s. The run succeeded with 0 of 10 rows.
- **Cause:** The receiver started again at the fence, and its timeout ran while the sender had no worker.
- **Fix:** The leader marks the assignments of the receivers downstream of a ready task that was lost, or that no worker matches. The mark counts like a frozen sender.
- **Rejected on paper:** Deferring the receiver misses one that is already live, or on a cycle. Marking for every rerun that waits for a slot could repeat
  a cycle without end, since the held call can disturb its task.
- **Tests:** `UpstreamRerunTest#rerunReceiverOutlastsTheAbsenceOfItsSendersOnlyWorker` and the two `#receiverOutlastsTheAbsenceOf...`.
- **Cost:** A receiver whose sender matches no worker no longer times out. `Assignment` has a new field, which earlier workers ignore.
