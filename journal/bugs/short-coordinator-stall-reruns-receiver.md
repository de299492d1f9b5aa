# A short coordinator stall reran a receiver

- **Found by** a model tester. A regression of [outage-expires-receive-before-end-of-stream](outage-expires-receive-before-end-of-stream.md).
- **How it showed:** A sender exited in a coordinator stall of 6 s. Its receiver, which read a clock, ran again although its `receive` had no timeout. The result was right.
- **Cause:** An overdue commit was announced like a frozen sender, and every held call counts as a delay.
- **Fix:** The delay is removed. When the commit of a saved success is overdue, the worker closes the attempt's channels, as the task could have done itself.
  A receiver that has seen such an end is superseded with the sender, like after any `close`. If a later save of the attempt fails, it counts as lost, so a final failure still leaves the channels open.
  A failed sender keeps the notice.
- **Relays:** Each would add 2 to 4 s until its own commit is overdue. So the end carries `closed_before_commit`, and its receiver closes as soon as it has reported a success.
  Until that is committed, the leader holds the receivers behind its dependents.
- **Rejected on paper:**
  - A notice that counts as a delay only once it has kept a timeout from expiring. A `timeout` command around the receiver would expire unnoticed.
  - Closing after every saved success. It is simpler, but changes the order of events in runs without a fault.
- **Tests:** `OverdueCommitIT#receiverWithoutATimeoutRunsOnce`, `UpstreamRerunTest#receiveBehindRelaysEndsBeforeTheDelayedCommitOfTheirSender` and `#receiverThatHasEndedBeforeTheCommitOfALostSenderRunsAgain`.
- **Cost:** A new field of `ChannelData`. A receiver can succeed before its sender, and then runs again if that is lost.
- **Not covered:** As before, a timeout that ends in the 2 to 4 s until the commit is overdue.
