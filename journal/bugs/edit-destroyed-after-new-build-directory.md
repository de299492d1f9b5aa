# An edit of an extracted source was reverted

**Found by** a model tester. An edge ran `tar -xm` over existing files from a new build directory. After an edit of one,
the next build extracted it again.

**Cause.** `SourceTreeOutputs` took a file that an edge had found and rewritten for an input, and the publisher
protected the edit only from an output with an older time.

**Fix.** The worker marks an output file as `created` if the task deleted, truncated or renamed over it before any read
(`ReplacedFiles`). The edge is then its creator, and the edit is built. Dropping the publisher's comparison of times was
considered and not built: an in-place formatter would fail in every build.

**Limits.** An edge that reads a file before it extracts over it with a new time cannot be told from a formatter, so an
edit reruns it. An unobservable edge runs in every build.

**Test.** `NinjaRecordsIT.editSurvivesAnEdgeThatHasExtractedOverExistingFiles`.
