# A depfile input in a created directory was ignored

**Found by** a model tester. An edge created a directory with a default header and compiled with it. An edit of that
header rebuilt nothing.

**Cause.** The fix of [edit-of-extracted-source-destroyed](edit-of-extracted-source-destroyed.md) exempted only declared
inputs from the observations that it drops.

**Fix.** The inputs in the depfile are exempt too.

**Test.** `NinjaRecordsIT.depfileInputCountsInADirectoryThatTheEdgeHasCreated`.
