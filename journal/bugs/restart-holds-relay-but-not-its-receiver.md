# A rerun held a relay but not its receiver

- **Found by** a model tester. A regression of [restart-expires-timeout-of-rerun-receiver](restart-expires-timeout-of-rerun-receiver.md).
- **How it showed:** After a restart, or a pause that disturbed its sender, a relay's `receive(timeout=0.5)` was held. Its receiver timed out, and the run succeeded with 1 of 10 rows.
- **Cause:** A hold delays its task, but that of an early receiver was not passed on.
- **Fix:** Every receiver downstream of an early receiver that has a worker is held with it, through files and channels.
- **Rejected on paper:** Passing it on from a pending receiver too. That one stays early while its dependency runs, which may wait for a receiver downstream.
- **Test:** `UpstreamRerunTest#receiverOfAnEarlyRelayIsHeldWithIt`
- **Cost:** Those receivers are held even if the early one has no timeout.
