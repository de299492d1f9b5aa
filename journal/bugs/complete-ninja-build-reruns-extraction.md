# A complete build of ninja reran an extraction

- **Found by** a model tester, in an unreleased fix.
- **How it showed:** After `ninja` had run a slow extraction and its patch, the next build extracted again and failed on an edit.
- **Cause:** `PartialNinjaBuilds` compared upper bounds of the end times. Ninja 1.11 logs the output's time, so the duration counted twice.
- **Fix:** It compares the logged times.
- **Test:** `NinjaSourceWritersIT#slowExtractionIsNotRepeatedAfterACompleteBuildOfNinja`.
