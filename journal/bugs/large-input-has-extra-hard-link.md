# A large input had a second link

- **Found by:** a model tester.
- **How it showed:** `gzip` refused an input of 9 MB.
- **Cause:** Large inputs were hard links into the blob store, shown through an overlay.
- **Fix:** `LinkedInputs` and its read leases are deleted, and every input is a verified copy. Cost: one more copy of each large input, in time and space (not measured).
- **Test:** `PrivateInputsIT#equalLargeInputsAreSeparateFilesWithOneLinkAndNoSetUserIdBit`
