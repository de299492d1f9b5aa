# A write separates the hard links of a large file (open)

- **Found by** a model reviewer, from a limit in the documents.
- **How it shows:** An edge appends to one name of a file of 2 MB and reads the other, without declaring either. It gets the old content, and the build succeeds.
- **Cause:** The overlay copies up one name. `HardLinkCopies` prevents that for undeclared files only up to 64 names and 1 MiB.
- **Rejected:** [`index=on`, and copying every linked file for every task](../file-semantics.md#hard-links).
- **Not tried:** Failing a task that has changed a linked file beyond that budget.
- **Test:** `NinjaFilesIT#writeShowsThroughAnUndeclaredHardLinkOfALargeFile` is expected to fail.
