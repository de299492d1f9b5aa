# `channels` showed nothing received by a failed receiver

- **Found by** a model tester.
- **How it showed:** After a receiver had failed the run while its sender executed, `channels` reported 0 received and `inspect` 3.
- **Cause:** The end of the run supersedes the sender, and the table described its next attempt, which never starts.
- **Fix:** A finished run's channel describes the attempt from which the receiver has received. Its `sent` is unknown.
- **Test:** `SupersededChannelIT#failedRunShowsWhatItsReceiverHadReceivedFromAStoppedSender`
