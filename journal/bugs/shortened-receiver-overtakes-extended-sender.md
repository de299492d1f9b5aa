# A receiver that reads a clock overtook its sender

- **Found by** a model tester.
- **How it showed:** Under pauses of 0.7 s, a receiver that sleeps and reads a clock succeeded without the last message.
- **Cause:** It was a regression of [pause-expires-sleep-of-another-task](pause-expires-sleep-of-another-task.md). The sender's sleep was extended, while short stops neither extend that of a clock reader nor disturb it.
- **Fix:** The extension is undone for stops of up to 1 s. What those do to a watchdog belongs to [subsecond-pauses-miss-deadline](subsecond-pauses-miss-deadline.md).
- **Test:** `DisturbedAttemptIT#shortPausesKeepTheOrderOfASenderAndAReceiverThatReadsAClock`.
