# The executable of a disabled test was built

**Found by** a model tester. It was excluded because it does not compile, so `--test` failed.

**Cause.** Disabled tests added targets like any other.

**Fix.** They add neither a target nor a task.

**Test.** `TestVerdictIT.executableBehindALauncherIsBuiltUnlessItsTestIsDisabled`.
