# A write separated the hard links of a large file

- **Found by** a model reviewer, from a limit in the documents.
- **How it showed:** An edge appends to one name of a file of 2 MB and reads the other, without declaring either. It got the old content, and the build succeeded.
- **Cause:** The overlay copies up one name. `HardLinkCopies` prevented that for undeclared files only up to 64 names and 1 MiB.
- **Fix:** An attempt that has changed a name of a linked file without such a copy ends as disturbed, and the next one gets copies of all linked files. A deletion counts too,
  since the upper layer does not show whether a write or a rename came first. It needs no observations.
- **Rejected:** [`index=on`, and copying every linked file for every task](../file-semantics.md#hard-links).
- **Cost:** Such an edge runs twice, and the second attempt copies every linked file of its view.
- **Tests:** `NinjaFilesIT#writeShowsThroughAnUndeclaredHardLinkOfALargeFile` and `writeShowsThroughOneOfManyUndeclaredHardLinks`.
