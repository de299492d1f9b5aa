# A pending restart expired a `receive`

- **Found by** a model tester.
- **How it showed:** The sender's worker stalled for 10 s, and the sender was restarted. The receiver's next attempt timed out, and the run succeeded without rows.
- **Cause:** A task whose superseded attempt is unreaped is neither assigned nor ready, so `DelayedReceivers` skipped it.
- **Fix:** Such a task counts as delayed. [On a cycle](pool-hold-reruns-cycle-without-end.md) it does only while that worker is silent.
- **Test:** `UpstreamRerunTest#receiverOutlastsThePendingRestartOfItsSender`
