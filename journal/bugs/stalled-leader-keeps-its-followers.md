# A leader with a stalled disk served nothing and kept its followers

- **Found by:** A model fixer, from the cause of `stalled-leader-disk-blocks-restarted-replica`. Under twelve readers, the fifth freeze of a leader's file system showed it.
- **Symptom:** Commands failed with exit code 5, although two replicas had working disks.
- **Cause:** A read confirmation waited for the log behind a blocked append. Usually the heartbeats wait there too, and the followers elect another leader. If the blocked entry had already been sent, they took its term from memory and went on.
- **Fix:** A leader sends no append request, and so no heartbeat, while a read of its log has been in progress for over 2 s.
- **Test:** `StartupGuardTest#leaderWhoseLogReadIsBlockedLosesItsFollowers`.
- **Cost:** A read that takes over 2.5 s causes an election.
