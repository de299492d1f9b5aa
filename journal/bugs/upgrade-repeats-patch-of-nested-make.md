# An upgrade made a nested make repeat a patch

- **Found by** a model tester, in the second attempt at [earlier-nested-output-keeps-other-version](earlier-nested-output-keeps-other-version.md).
- **How it showed:** After an upgrade of a system header, a vendored Makefile patched a source a second time, or failed in every build.
- **Cause:** All outputs of the nested build were backdated, the stamp of the patch included.
- **Fix:** The attempt was undone.
- **Test:** `ToolchainIT#upgradeRepeatsNoCompletedRuleOfANestedMake`.
