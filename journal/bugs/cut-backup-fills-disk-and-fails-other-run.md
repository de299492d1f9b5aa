# A cut backup fills a disk and fails another run

Found by a model tester. A paused run with 400 MB in flight filled the 300 MiB disk of its peer again and again, and a task of
another run failed there.

**Cause.** The peer wrote backups without checking its space.

**Fix.** An upload declares its size, and the peer reserves that first. Backups take at most half of the available space. After a
shortage the peer refuses large ones and gives up those whose owner is alive, which then tries its other peers.

**Test.** `BackupStoreTest#refusesABackupThatWouldTakeMostOfTheDisk` and
`#givesUpOnlyTheBackupsOfALiveOwnerWhenTheDiskIsNearlyFull`.
