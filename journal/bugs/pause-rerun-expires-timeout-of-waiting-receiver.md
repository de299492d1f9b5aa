# A pause failed a run through the `timeout` of a waiting receiver

- **Found by** a model tester, at 5adff8b7.
- **How it showed:** The pause reran the producer of a pending sender, and the live receiver timed out.
- **Cause:** A supersession stopped at the pending sender, so the receiver kept its used time.
- **Fix:** Every supersession is counted in each live receiver downstream, whose worker then restarts its timeouts. That equals a rerun of the receiver, without its cost.
- **Test:** `UpstreamRerunTest#receiverOfAPendingSenderGetsItsWholeTimeoutAgain`
