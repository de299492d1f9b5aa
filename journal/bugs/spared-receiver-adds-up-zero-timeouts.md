# A spared receiver gave up after polls without a wait

- **Found by** a model tester, in the fix of spared-receiver-misses-restarted-sender.
- **How it showed:** A loop of `receive(timeout=0)` and `sleep` gave up on its restarted sender, and the run succeeded with "no result".
- **Cause:** Only a wait of some length counted as expired.
- **Fix:** Every timeout does. Cost: no receiver that polls is spared.
- **Test:** `UpstreamRerunTest#receiverWhoseWaitHasExpiredIsNotSpared`
