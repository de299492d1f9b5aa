# A discovered test was left out

**Found by** a model tester. A failing test got no task if its file set a variable named `pattern`, used its working
directory, or had a disabled test of the same name.

**Cause.** A CMake script imitated CTest.

**Fix.** After the build, `ctest --show-only=json-v1` lists the tests. `list-tests.awk` divides them, and each task
selects its tests by their numbers in that listing. If the build can change any test, all take this path, since the
numbers of the others change too.

**Test.** `ChangedTestListIT.everyTestThatCtestListsIsRun` and `discoveredTestFollowsOneWithoutAConstraint`.

**Cost.** In a project with included test files, all tests with an order, a lock or a fixture share one task, also those
of a plain `add_test`. Workers need `awk`.
