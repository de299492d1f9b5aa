# An excluded Meson test failed the run

**Found by** a model tester. The default setup excluded a suite, and Meson 1.12 failed the task of each of its tests.

**Cause.** Every entry of `intro-tests.json` got a task.

**Fix.** Only those that `meson test --list` names do. If its lines cannot be matched with the entries, all do.

**Test.** `TestVerdictIT.mesonRunsNoExcludedTestAndRefusesAPatternWithoutAMatch`.
