# A cut's backup lacks the messages that a restart replays (open)

- **Found by** a model tester.
- **How it shows:** A receiver is restarted in a frozen run, and the sender's worker dies within 2 s. `messages` is incomplete.
- **Cause:** A backup omits what the receiver's last pull reported as consumed. The sender's worker can record the new cut before
  the superseded receiver has disconnected, and copies the rest only at its next check.
- **Fix left to try:** Send each sender's worker the current attempts of its receivers, and ignore the count of any other attempt.
- **Test:** `SupersededChannelIT#replayedMessagesSurviveTheirSendersWorker`, expected to fail.
