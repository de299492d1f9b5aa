# A header behind `copy_if_different` stayed stale

- **Found by** a model tester, in an unreleased fix.
- **How it showed:** After `git stash` and the same change of the template again, the build succeeded with the old header.
- **Cause:** An edge that reads a file and then changes it [no longer observes it](edit-of-vendored-source-repeats-patch.md), and `TouchedInputs` left such edges out.
- **Fix:** It leaves out only those that patch an ancestor's file.
- **Test:** `NinjaSourceEditsIT#touchedInputRepeatsACopyThatComparesFirst`.
