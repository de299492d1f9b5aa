# An override of a failed generator made a nested make start a maintainer rule

- **Found by** a model tester, in an unreleased fix. It remained of [failed-compile-override-loses-edit](failed-compile-override-loses-edit.md).
- **How it showed:** `generate > table.h` failed again after `restart --env`. Every later build failed, because an unrelated `make` started an `automake` that was not installed.
- **Cause:** One file made the attempt count as a nested build, and its unknown reads advanced all sources.
- **Fix:** An attempt with one file counts only if it is known to have looked that file up. That reopens [unobserved-single-output-make-keeps-override](unobserved-single-output-make-keeps-override.md).
- **Test:** `NinjaNestedBuildsIT#overrideOfAnUnrelatedGeneratorChangesNoRuleOfANestedBuild`.
