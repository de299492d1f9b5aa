# An extended sleep expired its `timeout`

- **Found by** a model tester.
- **How it showed:** A sender with `timeout 8 sleep 5` ran again until the pauses ended.
- **Cause:** It was a regression of [pause-expires-sleep-of-another-task](pause-expires-sleep-of-another-task.md). The sleep was extended, and the timer was not.
- **Fix:** A sleep is extended beside a `timeout` only while that outlasts it by a minute. Extending none failed `DisturbanceTest`, whose `timeout 600 sleep 8` must not be rerun.
- **Test:** `DisturbedAttemptIT#sleepIsNotExtendedBeyondItsTimeout`.
