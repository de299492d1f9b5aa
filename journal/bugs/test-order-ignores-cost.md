# The order of tests ignored COST

**Found by** a model tester. `COST` made `ctest` run a writer before a reader that was defined first, and `--test` passed with the old file.

**Cause.** The tasks had the order of CTest's listing. A serial `ctest` sorts by descending `COST`, and takes a test's dependencies in the order
of their definition.

**Fix.** The tasks are added in that order, also for discovered tests.

**Test.** `TestVerdictIT.testsFollowTheOrderOfCtestRatherThanThatOfTheirDefinition`.
