# A receiver's sleep overtook its sender's

- **Found by** a model tester.
- **How it showed:** After one pause, a receiver that sleeps and then takes a batch succeeded without the last message.
- **Cause:** It was a regression of [pause-expires-sleep-of-another-task](pause-expires-sleep-of-another-task.md). Only the sender's sleep was extended.
- **Fix:** The sleeps of every task with channels are extended.
- **Test:** `DisturbedAttemptIT#pauseDoesNotShortenTheSleepOfAReceiver`.
