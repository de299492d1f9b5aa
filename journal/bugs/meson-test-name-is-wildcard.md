# A Meson test name was read as a wildcard

**Found by** a model tester. With Meson 1.12, the task of the failing test `parse[1]` ran the passing `parse1`.

**Cause.** Meson 1.2 and later take the name for a pattern.

**Fix.** The name is escaped if such a version has configured the build.

**Test.** `TestVerdictIT.wildcardsInAMesonNameAreEscapedFromTheVersionThatExpandsThem`.
