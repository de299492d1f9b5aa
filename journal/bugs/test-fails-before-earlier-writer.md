# A test without DEPENDS fails before the earlier test that writes its file

**Open.** Found by a model tester.

**How it shows.** A test checks the file of an earlier one. If that file is missing or left from a failed run, the test fails although `ctest`
passes. The failure can end the run before the writer finishes, so the next command can fail too. `DEPENDS` or the target `test` avoids it.

**Cause.** Only a success is [ordered and repeated](current-ctest-passes-on-outdated-file.md). A failure has no observations, and ends the run at once.

**Not attempted.** A fix has to record the reads of a failure and hide it until the earlier tests have ended. Repeating every failed test
without its observations would let a flaky test pass.

**Test.** `TestVerdictIT.testWithoutDependsDoesNotFailWithTheFileOfAnEarlierRun`, expected to fail.
