# A skipped edge adopted an overwrite of its output

**Found by** a model tester. An edge overwrote the output of a skipped one. The wrong file stayed after the overwrite
was removed from the manifest.

**Cause.** The record of the skipped edge took the final content as its own output.

**Fix.** The record keeps what the edge wrote, and the leader compares that; see
[overwritten-input-recorded-as-read](overwritten-input-recorded-as-read.md).

**Test.** `NinjaRecordsIT.skippedEdgeDoesNotAdoptAnOverwriteOfItsOutput`.
