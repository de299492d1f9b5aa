# An unprivileged worker hid everything below a parent of mode 0711

- **Found by:** A model tester.
- **Symptom:** The project's nearest ancestor on the worker could be traversed but not listed, and held an SDK. The build succeeded with a header from a later `-I` directory.
- **Cause:** The skeleton that replaces that ancestor got no entries.
- **Fix:** The worker refuses the attempt, and names both directories. A directory that it may not even traverse still becomes empty, since no task could reach its entries.
- **Test:** `MountPointsTest#refusesToReplaceADirectoryWhoseEntriesAreUnknown`.
- **Cost:** Such a worker runs no edge of that project until the project's directory exists there, or the ancestor is readable, even if the build needs none of its entries.
- **Rejected:** An overlay of the skeleton and the ancestor needs no listing, but would drop the mounts that hide the worker's keys.
