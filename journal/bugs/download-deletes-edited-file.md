# A download deleted an edited file

- **Found by:** a model tester.
- **How it showed:** An edit that kept the size and the modification time was deleted by the next download, without a backup.
- **Cause:** The record identified a file by size, time and inode.
- **Fix:** The signature of a regular file ends with its SHA-256. The record keeps version 1: a signature without a digest still identifies
  a stale output, but permits no deletion.
- **Test:** `OutputDirectoryTest#keepsAnEditThatHasPreservedSizeAndTime`, `#movesTheFilesOfARecordWithoutDigestsToTheBackup`
- **Cost and limits:** New files are hashed once more, and old ones before their deletion. The first download after the upgrade moves old
  outputs that differ to the backup directory.
