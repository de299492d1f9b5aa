# An extended sleep lost to a loop of `usleep`

- **Found by** a model tester.
- **How it showed:** Under pauses of 0.7 s, a loop that waited for a sleeping job gave up, and the attempt was kept.
- **Cause:** It was a regression of [pause-expires-sleep-of-another-task](pause-expires-sleep-of-another-task.md). Only the job's sleep was extended, so it no longer disturbed the attempt.
- **Fix:** Once a stop has extended only some sleeps of an attempt, none is extended again, and the rules for shortened ones apply. Stops of up to 1 s extend none at all.
- **Test:** `DisturbedAttemptIT#extendedSleepDoesNotLoseToShortenedOnes`.
