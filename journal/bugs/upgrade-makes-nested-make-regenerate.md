# An upgrade made a nested make start a maintainer rule

- **Found by** a model tester, in the first attempt at [earlier-nested-output-keeps-other-version](earlier-nested-output-keeps-other-version.md).
- **How it showed:** After an upgrade of a system header, every build failed because `make` started an `automake` that was not installed.
- **Cause:** `Makefile.am` was advanced past the published `Makefile.in`.
- **Fix:** The attempt was undone.
- **Test:** `ToolchainIT#upgradeRepeatsNoCompletedRuleOfANestedMake`.
