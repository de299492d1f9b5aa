# Two edges with one implicit output were accepted

**Found by** a model tester. Two Fortran sources defined one module. `ninja` refuses that, and the build succeeded with
either.

**Cause.** A later statement replaced the earlier producer.

**Fix.** `DyndepParser` refuses a duplicate within a file. No task need see two files, so the client compares them with
each other and with the manifest, after a run and before the next.

**Test.** `NinjaDyndepIT.twoEdgesWithOneImplicitOutputFailEveryBuild`.
