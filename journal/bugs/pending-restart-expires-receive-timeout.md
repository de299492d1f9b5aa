# A pending restart expired a `receive`

- **Found by** a model tester.
- **How it showed:** The sender's worker stalled for 10 s, and the sender was restarted. The receiver's next attempt timed out, and the run succeeded without rows.
- **Cause:** A task whose superseded attempt is unreaped is neither assigned nor ready, so `DelayedReceivers` skipped it.
- **Fix:** Such a task counts as delayed while that worker is silent.
- **Failed attempt:** Counting it on any worker. `F2RacingClientsIT` then failed once at a load of 200 with unexplained holds of 2 s, of which slow reaping is a possible cause.
- **Not covered:** The time until the leader detects the silence.
- **Test:** `UpstreamRerunTest#receiverOutlastsThePendingRestartOfItsSender`
