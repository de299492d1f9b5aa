# The restart of a sender expired the `receive` of its spared receiver

- **Found by** a model tester, at 5adff8b7.
- **How it showed:** The run succeeded with an artifact that said "no result".
- **Cause:** The call kept the time that it had waited for the old attempt.
- **Fix:** As in pause-rerun-expires-timeout-of-waiting-receiver. A wait that has already expired counts as consumption, so that receiver is not spared.
- **Test:** `UpstreamRerunTest#waitingReceiveGetsItsWholeTimeoutAgain`, `#receiverWhoseWaitHasExpiredIsNotSpared`
