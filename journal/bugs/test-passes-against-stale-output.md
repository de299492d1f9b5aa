# A test passed against an output of the previous build

**Found by** a model tester. A test ran another target through a compile definition. An edit broke that target, and
`--test` succeeded.

**Cause.** A test followed only the outputs that its command and properties named, and saw the submitted version of any
other.

**Fix.** Every test follows all targets. `CTestInputs` is gone.

**Test.** `TestVerdictIT.testSeesTheNewVersionOfAnOutputThatItDoesNotName`.
`NinjaGeneratorsIT.ctestTestsWaitForAllTargets` replaces the test of the inference.

**Cost.** No test starts before the build has ended, and none runs if an edge fails.
