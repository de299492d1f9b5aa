# A copied project kept its old program

**Found by** a model tester. After `cp -a` of a built project, a fresh configure and an edit, the link was skipped.

**Cause.** The copied records had absolute paths, so the files of the original were checked.

**Fix.** A state of another build directory counts as empty.

**Test.** `NinjaRecordsIT.copyOfABuiltProjectChecksItsOwnFiles`.

**Cost.** A copied or moved build directory gets one full build.
