# An unprivileged worker showed tasks an outdated symbolic link

- **Found by** a model tester.
- **How it showed:** With a project in `/opt/project`, which the workers lack, builds succeeded with the old SDK after `/opt/sdk` had been repointed, even after a restart.
- **Cause:** The skeleton that replaces an unwritable directory only ever gained entries, and was never deleted.
- **Fix:** A skeleton belongs to one listing of the directory, with its types and link targets. Running tasks keep theirs, and a start deletes all.
- **Test:** `MountPointsTest`
