# A backdated output broke a ZIP archive

- **Found by** a model tester, in an unreleased fix.
- **How it showed:** After one `restart --env`, Python's `zipfile` refused a file of 1977 in every build.
- **Cause:** The first fix of [exec-edit-survives-in-nested-build](exec-edit-survives-in-nested-build.md) made the outputs of such an attempt 50 years older until they were written again.
- **Fix:** No file becomes older. What the attempt has read becomes newer instead.
- **Test:** `NinjaNestedBuildsIT#fileOfAnOverriddenEdgeStaysNewerThanWhatWasBuiltBefore`.
