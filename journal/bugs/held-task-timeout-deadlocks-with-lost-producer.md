# A held task timeout deadlocked with a lost producer

- **Found by** a model tester. A regression of [rerun-receiver-times-out-while-lost-sender-waits](rerun-receiver-times-out-while-lost-sender-waits.md).
- **How it showed:** A receiver hung outside the task API in the slot that a lost task upstream needed. Its `timeout` never expired.
- **Cause:** The task's `timeout` excluded all held time, and the scheduler takes resources only from receivers that wait.
- **Fix:** It excludes at most the time for which the attempt has waited or polled for messages.
- **Rejected on paper:** Excluding only the held time during a wait. A task that computes during the hold waits that much longer afterwards.
- **Tests:** `UpstreamRerunTest#receiverThatNeverWaitsTimesOutWhileItsSenderHasNoWorker`. `#receiverThatWaitsOnlyAfterAHoldGetsTheHeldTime` bounds it.
