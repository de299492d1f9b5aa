# An edit of a patched source repeated the patch

**Found by** a model tester. After an edit of a file that one edge extracts and another patches, the patch failed in
every build. `ninja` builds the edit.

**Cause.** The patch had read and rewritten the file, so the edit made it outdated, while the extraction stayed up to
date.

**Fix.** A file that an ancestor has created among the sources stays editable when an edge rewrites it
(`SourceCreators`). That edge observes the time of the ancestor's output instead, so it runs after each extraction.

**Tests.** `NinjaRecordsIT.editOfAPatchedSourceDoesNotRepeatThePatch` and `patchIsRepeatedAfterAnotherExtraction`.
