# An undelivered assignment expired a `receive`

- **Found by** a model tester.
- **How it showed:** The sender was assigned to a worker that reached its peers, but for 12 s not the leader. `receive(timeout=6)` expired, and the run succeeded without rows.
- **Cause:** The leader left the receivers of an assigned task to the workers, and that worker answered every probe.
- **Fix:** That of [stalled-input-holder-expires-receive-timeout](stalled-input-holder-expires-receive-timeout.md), since an attempt counts as fetching until it reports otherwise.
- **Test:** `UpstreamRerunTest#receiverOutlastsAnUndeliveredAssignmentOfItsSender`
- **Not covered:** The time until the leader detects the silence.
