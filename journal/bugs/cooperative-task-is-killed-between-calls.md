# A cut disagreed with a cooperative task after a coordinator outage

- **Found by** CI, in an unreleased fix.
- **How it showed:** `RandomFaultsIT` under load: the cut after an outage of 25 s counted one message more than two cooperative receivers had recorded.
- **Cause:** The lapsed lease had stopped them between a reply and their record of it. The thaw then killed them as disturbed, so they never reached a safepoint.
- **Fix:** A cooperative task that was stopped outside a safepoint goes on, and is killed at a later resume or rerun at its end. Its messages can meanwhile fail a receiver, as in `debugged-sender-fails-receiver`.
- **Test:** `AttemptTimeoutTest#cooperativeTaskIsNotKilledWhereALapsedLeaseHasStoppedIt`
