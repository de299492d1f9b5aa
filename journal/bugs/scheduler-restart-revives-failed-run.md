# The scheduler's restart revived a failed run

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** Tasks executed after a failure under `--on-failure stop`.
- **Cause:** The restart of a waiting receiver was guarded only by the epoch, which a failure keeps.
- **Fix:** It names the live attempt, and is refused once that has ended.
- **Test:** `LateDecisionsTest#restartOfALiveAttemptDoesNotReviveARunThatHasFailedSince`
