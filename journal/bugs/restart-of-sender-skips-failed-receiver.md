# A sender's restart did not rerun its failed receiver

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** The run failed again, with the failure of the receiver on the old message.
- **Cause:** The end of the run had already superseded the sender, so the restart found a pending task and followed no channel.
- **Fix:** Any restart that revives a run supersedes the receivers of the senders that its end stopped. A first version stored the cause for replayed records of format 2 too, so a replica that had loaded a snapshot instead could have decided differently. The cause is now stored from format 3 on.
- **Test:** `EndOfRunTest#failedReceiverKeepsItsStateUntilItsSenderIsRestarted`, `EndOfRunTest#restartOfAnyTaskRerunsTheReceiversOfStoppedSenders`
