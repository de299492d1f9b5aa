# A test that shares a task misses the file of an earlier test

**Open.** Found by a model, by reading the fix of [current-ctest-passes-on-outdated-file](current-ctest-passes-on-outdated-file.md).

**How it shows.** The tests are a fixture's setup, an independent writer, and a reader that requires the fixture and has no `DEPENDS`.
The reader does not see the writer's file. Conversely, the writer sees the files of the whole task.

**Cause.** A task has one position in the order: that of its first test, or for discovered tests one before or after all independent ones.

**Why the order cannot fix it.** Observations belong to a task. If the setup had read the path instead, they would be equal, and `ctest` would
give the opposite verdict. Moving every test between the first and the last of a group into its task would be exact, but would run most
suites with a fixture in one task. That has not been implemented.

**Test.** `TestVerdictIT.testWithAFixtureSeesTheFileOfATestThatFollowsTheSetup`, expected to fail.
