# A test without DEPENDS failed before the earlier test that writes its file

**Found by** a model tester.

**How it showed.** A test checks the file of an earlier one. If that file was missing or left from a failed run, the test failed although `ctest`
passes. The failure could end the run before the writer finished, so the next command could fail too.

**Cause.** Only a success was [ordered and repeated](current-ctest-passes-on-outdated-file.md). A failure had no observations, and ended the run at once.

**Fix.** The worker adds the IDs of the observed paths to a test's failure. Once all earlier tests have ended, `InferredOrder.checkFailures` repeats the test after those
that have changed one of these paths. Only otherwise does the failure end the run. Repeating every failed test would let a flaky one pass.

**Cost.** A failure ends the run only after the earlier tests, and later ones start meanwhile. A first failure is visible until then, and `--on-failure freeze` freezes at it.

**Tests.** `TestVerdictIT.testWithoutDependsDoesNotFailWithTheFileOfAnEarlierRun` and the three after it.
