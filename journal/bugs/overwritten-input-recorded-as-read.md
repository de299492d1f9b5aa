# A record had a version that its task had not read

**Found by** a model tester. Two ordered variants shared `config.h`. When the first got the setting of the second, its
program was not rebuilt.

**Cause.** `ResultRecorder` replaced an answer by the final one of the run, so that the next build has no work, and the
leader compared that with what an ancestor then wrote.

**Fix.** A record keeps the real answer, and only that reaches the leader. The final one is a `Substitute` beside it,
which the client accepts while the ancestors and their outputs are the same (`AncestryHashes`). If an outdated edge has
read an overwritten version, the edge that wrote it runs again. Voiding all substitutes in any build with work was
rejected: an external project, whose steps overwrite each other, would be built again after every edit.

**Test.** `NinjaRecordsIT.readerOfAnOverwrittenFileFollowsItsAncestor` and
`overwrittenFileIsWrittenAgainForAnOutdatedReader`.

**Cost.** An edge whose listing or absent path a later task changed executes once more when an ancestor runs, even if
that ancestor leaves identical outputs.
