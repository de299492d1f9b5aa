# A later test's write missed the hard link of an earlier one

- **Found by** a model tester.
- **How it showed:** A CTest test runs `ln data alias`, and a later one without `DEPENDS` appends to `data`. `--test` succeeded, and `alias` lacked the write.
- **Cause:** Both tasks change `data`, so they were ordered. But no observation records a file's other names, so the result that was made without the link stayed valid.
- **Fix:** A stale or cached result is not reused if an ancestor has added a hard link to one of its outputs (`RunFiles.findLinkedOutput`).
- **Cost:** Such a task executes again, also if it replaces the file or has seen the link already.
- **Test:** `TestVerdictIT#writeShowsThroughTheHardLinkOfAnEarlierTest`.
