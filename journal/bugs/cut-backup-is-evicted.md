# A cut backup is evicted

Found by a model tester. Three frozen tasks with 3 MB of variables each lost their cut with their worker.

**Cause.** A peer kept parts in memory and evicted the oldest beyond 8 MiB, without telling the owner.

**Fix.** A backup is a checksummed file, which is kept until the leader says that its epoch has ended. The owner asks every 2 s
what the peer lacks. It no longer discards the backup of a destroyed attempt, because a fenced worker destroys attempts that are
still part of the cut.

**Test.** `BackupStoreTest#keepsLargePartsAcrossARestartUntilTheirEpochEnds` and
`ChannelServiceTest#backupIsRepeatedAfterItsLossAndOutlivesItsAttempt`. The latter replaces `deletesBackupOfDestroyedAttempt`;
`BackupStoreTest` now checks the deletion.

**Cost.** Backups stay on disk for up to 20 s after a resume.
