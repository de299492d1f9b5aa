# A returning edge skipped its patch

- **Found by** a model tester, in an unreleased fix.
- **How it showed:** Only one branch patches a vendored file. After a build of another branch and the return, builds succeeded with the unpatched file.
- **Cause:** The record that [option-toggle-repeats-patch](option-toggle-repeats-patch.md) keeps does not observe that file.
- **Fix:** A build drops the record of an absent edge if one of the sources that it has written no longer has the published version.
- **Test:** `NinjaSourceWritersIT#patchThatReturnsToTheManifestFollowsACheckoutInItsAbsence`.
