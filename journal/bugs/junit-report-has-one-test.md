# A JUnit report had only one test

**Found by** a model tester. With `--output-junit` in `CMAKE_CTEST_ARGUMENTS`, `--test` left the report of its last
task.

**Cause.** Since [multi-config-failing-test-omitted](multi-config-failing-test-omitted.md) every task gets those
arguments.

**Fix.** `--output-junit` and `--output-log` are refused, with the target `test` as the alternative.

**Test.** `TestVerdictIT.reportThatEachTaskWouldReplaceIsRefused`.

**Cost.** Such a project cannot use `--test`, which earlier ignored the arguments.
