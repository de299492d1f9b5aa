# The backup lacked the user's empty directories

- **Found by:** a model tester.
- **How it showed:** A Git repository inside an output directory was no repository in the backup, because `.git/refs` was gone.
- **Cause:** The clean-up deleted every empty directory of the backup.
- **Fix:** It deletes one only if an earlier download wrote it or the new outputs have it too.
- **Test:** `OutputDirectoryTest#keepsTheUsersEmptyDirectoriesInTheBackup`
