# An ignored test failed the run

**Found by** a model tester. A test in `CTEST_CUSTOM_TESTS_IGNORE` got a task, which found no test.

**Cause.** The imitation of CTest did not read `CTestCustom.cmake`.

**Fix.** See [discovered-test-left-out](discovered-test-left-out.md).

**Test.** `ChangedTestListIT.ignoredTestIsNotRun`.
