# A coordinator stall within a lease expired a `receive`

- **Found by** a model tester.
- **How it showed:** The coordinator stalled for 8 s, so a sender could not start. Its receiver timed out after 6 s, and the run succeeded with no rows.
  The same happened to a receiver that was cut off from the leader while a pause held the producer of its sender.
- **Cause:** A sender without a worker has nobody to send a notice.
- **Fix:** Such a sender counts as unreachable once the receiver's worker has had no renewal for a quarter of its lease. That time is then excluded too.
- **Test:** `UnreachableSenderTest#silentLeaderHoldsTheCallOnlyIfASenderHasNoWorker`
- **Cost:** An outage of about 5 s reruns a waiting receiver that may read a clock, if one of its senders has not started.
- **Not covered:** A timeout that ends in the first 2.5 s of the outage. See also [outage-expires-receive-before-end-of-stream](outage-expires-receive-before-end-of-stream.md).
