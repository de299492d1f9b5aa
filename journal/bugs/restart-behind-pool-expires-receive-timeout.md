# A restart behind a full pool expired a `receive`

- **Found by** a model tester.
- **How it showed:** A finished sender was restarted while another task had its pool slot. The receiver ran again at once and timed out, which replaced 5 rows with none.
- **Cause:** A ready rerun counted as delayed only if it was lost.
- **Fix:** Every rerun that waits for its pool counts, [unless it is on a cycle](pool-hold-reruns-cycle-without-end.md). If a held receiver has the slot, the scheduler resolves that like any other deadlock.
- **Test:** `UpstreamRerunTest#receiverOutlastsTheWaitOfARestartedSenderForItsPool`
- **Cost:** A held receiver that may read a clock runs once more.
- **Not covered:** A rerun that waits for a free worker. That is ordinary on a busy cluster, where each such wait would rerun those receivers.
