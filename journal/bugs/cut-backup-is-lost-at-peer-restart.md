# A cut backup is lost when its holder restarts

Found by a model tester. After the death of a frozen worker and a restart of its peer, the cut was unreadable.

**Cause.** Parts were in memory, and each start emptied the backup directory.

**Fix.** A backup is a checksummed file, which is kept until the leader says that its epoch has ended. The owner asks every 2 s
what the peer lacks. It no longer discards the backup of a destroyed attempt, because a fenced worker destroys attempts that are
still part of the cut.

**Test.** `BackupStoreTest#keepsLargePartsAcrossARestartUntilTheirEpochEnds` and
`ChannelServiceTest#backupIsRepeatedAfterItsLossAndOutlivesItsAttempt`. The latter replaces `deletesBackupOfDestroyedAttempt`;
`BackupStoreTest` now checks the deletion.

Backups are written without fsync, which would delay every freeze. After a power loss of the holder, the checksums reject an
incomplete file, and a live owner copies it again.
