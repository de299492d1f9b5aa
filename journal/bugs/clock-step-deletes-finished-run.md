# A step of the wall clock deleted a finished run early

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** A run that finished while the leader's clock was behind was deleted after 1/24 of its retention. Two testers found it, the other as clock-jump-deletes-finished-run.
- **Cause:** Steps of the clock were applied only to running runs.
- **Fix:** They move the finish time of finished runs too. An idle leader records a step only with its next batch, which can be the deletion itself, so a deletion names the finish time that it was planned for.
- **Test:** `LateDecisionsTest#deletionByAgeIsRefusedIfItsOwnBatchRevealsAStepOfTheClock`
