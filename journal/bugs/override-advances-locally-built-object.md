# An override made a locally built object look current

- **Found by** a model tester, in the first fix of [failed-compile-override-loses-edit](failed-compile-override-loses-edit.md).
- **How it showed:** A local `make` had rebuilt an object among the sources, and its source was edited again. After `restart --env` of an unrelated generator, later builds kept that object.
- **Cause:** Edited outputs were always advanced, also past newer sources that were not.
- **Fix:** They are advanced only together with all sources.
- **Test:** `NinjaNestedBuildsIT#overrideOfAnUnrelatedGeneratorChangesNoRuleOfANestedBuild`.
