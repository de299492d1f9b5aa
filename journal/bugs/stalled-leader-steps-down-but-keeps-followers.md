# A leader that stepped down on a stalled disk kept its followers

- **Found by:** A model tester, who stalled the block device of the leader's `data/` and sent 2,730 commands.
- **Symptom:** No leader for as long as the device was stalled, although two replicas had working disks. Commands failed with exit code 5. Nothing was lost.
- **Cause:** The leader steps down once its disk lacks 4,096 entries. SOFAJRaft writes the new term before it stops the replicators. That write blocked, and the heartbeats of the old term continued.
- **Fix:** The rule of `stalled-leader-keeps-its-followers` covers this write too: a replica sends no append request while a write of its term and vote has been in progress for over 2 s.
- **Test:** `StalledVoteWriteTest#leaderWhoseVoteWriteIsBlockedLosesItsFollowers`.
- **Cost:** None known: a leader writes its term only as it steps down. In this case the election starts about 2.5 s after the write.
