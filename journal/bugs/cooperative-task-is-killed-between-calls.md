# A cut disagreed with a cooperative task after a coordinator outage

- **Found by** CI, in an unreleased fix.
- **How it showed:** `RandomFaultsIT` under load: the cut after an outage of 25 s counted one message more than two cooperative receivers had recorded.
- **Cause:** The lapsed lease had stopped them between a reply and their record of it. The thaw then killed them as disturbed, so they never reached a safepoint.
- **Fix:** The kill waits for the task's next safepoint. Keeping the task until a later resume, the first fix, [could hang its run](cooperative-task-hangs-after-outage.md).
- **Test:** `CooperativeOutageIT#taskThatAStallHasDisturbedIsKilledOnlyAtItsNextSafepoint`, `RandomFaultsIT`
