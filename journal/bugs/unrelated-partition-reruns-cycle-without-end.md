# An unrelated partition reran a cycle without end

- **Found by** a model tester. A regression of [partitioned-save-expires-receive-timeout](partitioned-save-expires-receive-timeout.md), which was never released.
- **How it showed:** A worker could not reach an idle peer. A save of 6 s on it held a driver that read a clock, whose rerun repeated the save: 13 attempts in 90 s.
- **Cause:** One silent peer counted, although the save went to another.
- **Fix:** A transfer counts as delayed only while no peer answers, for 2 s.
- **Test:** `UpstreamRerunTest#slowSaveHoldsNoReceiverWhileOnePeerAnswers`
- **Cost:** [stalled-input-holder-expires-receive-timeout](stalled-input-holder-expires-receive-timeout.md) stays open for short timeouts.
