# A copy outside the uploaded files stayed outdated

**Found by** a model tester. An edge also copied its output to `../dist`, which was not uploaded. After a change of the
source, one build failed with a conflict on that copy, and the next had no work to do.

**Cause.** Outside the build directory the publisher never replaced its own earlier version of a file that was not
uploaded, since the task may have meant to append to it.

**Fix.** It does so if the worker has marked the output as `created` (`ReplacedFiles`) and the local file is unedited.

**Limits.** A task that reads the file, appends to it, or tests for it and then opens it with `O_TRUNC` still conflicts.
Each build then [fails and names the file](conflicting-output-stays-stale.md).

**Test.** `NinjaRecordsIT.publishedFileThatIsNotUploadedIsReplacedOnlyByATaskThatIgnoresIt`.
