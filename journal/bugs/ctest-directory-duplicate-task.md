# A test had the task ID of an edge

**Found by** a model tester. The executable `ctest/check` and the test `check` gave "duplicate task". A discovered test
with such a name was dropped.

**Cause.** Tests and outputs shared a name space.

**Fix.** `TestPlan` puts an underscore before the tests' prefix while any edge's ID starts with it.

**Test.** `TestVerdictIT.testMayHaveTheNameOfAnEdge`.
