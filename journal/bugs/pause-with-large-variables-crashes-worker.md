# A pause with large variables crashes the worker

Found by a model tester. A worker with 32 tasks of 16 MB of variables each exited with `OutOfMemoryError` after a pause.

**Cause.** All parts were serialized into one backup request. A reply to the coordinator did the same.

**Fix.** Parts are streamed to the peer, which streams them to disk. A reply ends at 4 MiB and names the remaining attempts, and
`channels` and `messages` no longer fetch variables.

**Test.** `ChannelServiceTest#replyWithLargePartsNamesTheRemainingAttempts` and
`BackupStoreTest#keepsLargePartsAcrossARestartUntilTheirEpochEnds`.
