# A patch was applied twice

- **Found by** a model tester, in an unreleased fix.
- **How it showed:** An order-only ancestor ran again without extracting, and the patching edge followed.
- **Cause:** That of [edit-destroyed-after-directory-creator-reruns](edit-destroyed-after-directory-creator-reruns.md).
- **Fix:** The same.
- **Test:** `NinjaRecordsIT#orderOnlyAncestorRepeatsNeitherACopyNorAPatch`
