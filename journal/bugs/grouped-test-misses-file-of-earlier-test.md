# A test that shares a task missed the file of an earlier test

**Found by** a model, by reading the fix of [current-ctest-passes-on-outdated-file](current-ctest-passes-on-outdated-file.md).

**How it showed.** The tests are a fixture's setup, an independent writer, and a reader that requires the fixture and has no `DEPENDS`.
The reader did not see the writer's file. Conversely, the writer saw the files of the whole task.

**Cause.** A task has one position in the order: that of its first test, or for discovered tests one before or after all independent ones.
Observations belong to a task, so no inferred order can tell whether the setup or the reader has read the path.

**Fix.** Each task is a contiguous range in the order of a serial `ctest`: the tests between those of a group join it. Discovered tests come from one list instead of two.

**Cost.** The enclosed tests no longer run in parallel or fail separately. A suite with a setup at its start and a cleanup at its end runs in one task.

**Tests.** `TestVerdictIT.testWithAFixtureSeesTheFileOfATestThatFollowsTheSetup` and `testsAroundAndBetweenThoseOfAFixtureKeepTheOrderOfCtest`.
