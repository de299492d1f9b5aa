# A nested make missed a file that was added during a build

**Found by** a model tester. The file was older than the output that had been made without it, so every later `make`
kept that output.

**Cause.** `FileDigests` raised the time of files that were edited during the last run, but not of new ones.

**Fix.** The rule covers every file that the last run had not seen in its present version.

**Test.** `NinjaRecordsIT.nestedMakeSeesAFileThatWasAddedDuringTheBuild`.
