# An edit of an extracted source is reverted (open)

**Found by** a model tester. An edge ran `tar -xm` over existing files from a new build directory. After an edit of one,
the next build extracted it again.

**Cause.** `SourceTreeOutputs` takes a file that an edge has found and rewritten for an input, and the publisher
protects the edit only from an output with an older time.

**Fix.** None yet. Dropping the comparison of times was considered and not built: an in-place formatter or generator
would then fail in every build. Observations would have to say whether the edge has read the content.

**Test.** `NinjaRecordsIT.editSurvivesAnEdgeThatHasExtractedOverExistingFilesWithNewTimes`, which is expected to fail.
