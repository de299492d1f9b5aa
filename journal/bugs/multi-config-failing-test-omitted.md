# A multi-configuration build omitted its tests

**Found by** a model tester. With "Ninja Multi-Config", `--test` succeeded without any test of `add_test(NAME ...)`.

**Cause.** `ctest` ran without `-C`. It also lacked `CMAKE_CTEST_ARGUMENTS`, and came from `PATH`.

**Fix.** `CTestCommand` takes the command of the target `test` from the manifest.

**Test.** `TestVerdictIT.configurationAndArgumentsOfTheTestTargetApply`.

**Cost.** `-I`, `-U`, `--rerun-failed` and lists of tests in `CMAKE_CTEST_ARGUMENTS` are refused.
