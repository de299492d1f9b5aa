# An extracted project kept an object of an old version

- **Found by** a model tester, in the first fix of [earlier-nested-output-keeps-other-version](earlier-nested-output-keeps-other-version.md).
- **How it showed:** The command named the mixed versions and ran the edge again, but the program had both.
- **Cause:** The extracted sources were advanced together with the earlier objects, in their order.
- **Fix:** Mixed versions advance no file. The nested build's own outputs are backdated instead.
- **Test:** `ToolchainIT#upgradeRebuildsOnlyTheOutputsOfANestedMakeThatAlwaysRuns`.
