# An excluded Meson test was taken for a listed one

**Found by** a model tester. With `parser` excluded and `io / parser` listed, Meson 1.12 failed the task of `parser`.

**Cause.** A test counted as listed if any line of `meson test --list` ended with its name.

**Fix.** The whole line must match, in one of the forms that Meson's versions print.

**Test.** `TestVerdictIT.excludedMesonTestIsNotTakenForOneWhoseNameEndsAlike`.
