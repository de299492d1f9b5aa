# An input had the set-user-ID bit of another run's file

- **Found by:** a model tester.
- **How it showed:** An archive had a set-user-ID program that its run never made.
- **Cause:** Large inputs were hard links into the blob store, shown through an overlay. The stored file was the first producer's own inode.
- **Fix:** `LinkedInputs` and its read leases are deleted, and every input is a verified copy. Cost: one more copy of each large input, in time and space (not measured).
- **Test:** `PrivateInputsIT#equalLargeInputsAreSeparateFilesWithOneLinkAndNoSetUserIdBit`
