# A replica that installed a joint snapshot never announced the new members

- **Found by** a model tester.
- **How it showed:** A lead from the code, reproduced with replicas in one process and a prepared snapshot. It needs a snapshot between the two entries of a replacement.
- **Cause:** SOFAJRaft reports members for a joint entry and for a snapshot that is not joint. It reports none for a joint snapshot or for the entry that ends the change.
- **Fix:** Loading a joint snapshot reports its new members.
- **Test:** `RaftReplicaTest.snapshotOfAJointConfigurationAnnouncesTheNewMembers`
