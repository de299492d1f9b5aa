# A returning edge skipped its patch after one checkout

- **Found by** a model tester, in the fix of [returning-edge-skips-patch](returning-edge-skips-patch.md).
- **How it showed:** The other branch had the patched content, committed or carried by a checkout. After the return, builds succeeded with the unpatched file.
- **Cause:** The record stayed. Git wrote the patch before the source, so the source counted as a later edit.
- **Fix:** The record notes that a manifest without its edge has been built. For the files that such an edge has patched, the order of the two changes does not matter: it executes if one differs and a source is newer than its outputs, as with `ninja`.
- **Failed attempt:** With that rule only in the planner, `SourceGuard` refused the result as a reverted edit. Both now take it from `TouchTimes`.
- **Cost:** The note stays until the edge executes. Until then, an edit of the patched file after a source was touched also runs the edge, which `ninja` would have run for the touch alone. An edge without a newer source does not run, as with `ninja`.
- **Test:** `NinjaSourceWritersIT#patchThatReturnsToTheManifestFollowsACheckoutInItsAbsence`.
