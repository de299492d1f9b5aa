# `--on-failure continue` kills the receiver of a closed channel (open)

- **Found by** a model tester.
- **How it shows:** A live sender waits for a task that fails. It has closed its channel, and its receiver only computes. The run ends at once and kills both. No saved result is lost.
- **Cause:** The replicated state knows a closed channel only from the sender's result, so the receiver counts as blocked.
- **Not attempted:** It needs a record for the close. The end of the run supersedes the sender, so a restart would still have to run the receiver again.
- **Test:** `ClosedChannelFailureTest#receiverOfAClosedChannelFinishesAfterAFailureUpstream`, expected to fail.
