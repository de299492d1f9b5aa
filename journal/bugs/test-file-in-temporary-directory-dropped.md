# A test's file in Testing/Temporary reached no other test

**Found by** a model tester. As a lead: such a file did not reach a test that `DEPENDS` on its writer.

**Cause.** The whole directory was a scratch path.

**Fix.** Only CTest's own files in it are.

**Test.** `TestVerdictIT.fileBesideTheLogOfCtestReachesADependentTest`.
