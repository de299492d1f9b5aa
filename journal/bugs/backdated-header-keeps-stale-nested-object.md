# A backdated header kept a stale nested object

- **Found by** a model tester, in an unreleased fix.
- **How it showed:** A `copy_if_different` ran with `restart --env`. A nested `make` of a later build saw its header as older than the previous object.
- **Cause:** The first fix of [exec-edit-survives-in-nested-build](exec-edit-survives-in-nested-build.md) made the outputs of such an attempt 50 years older until they were written again.
- **Fix:** No file becomes older. What the attempt has read becomes newer instead.
- **Test:** `NinjaNestedBuildsIT#fileOfAnOverriddenEdgeStaysNewerThanWhatWasBuiltBefore`.
