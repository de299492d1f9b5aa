# A pattern without a Meson test succeeded

**Found by** a model tester. A misspelled `--test-regex` ran nothing and exited with 0.

**Cause.** Only the CTest code checked for that.

**Fix.** `MesonSuite` refuses it too.

**Test.** `TestVerdictIT.mesonRunsNoExcludedTestAndRefusesAPatternWithoutAMatch`.
