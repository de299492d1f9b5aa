# A copy over an extracted file was skipped after the archive was switched

- **Found by** a model tester.
- **How it shows:** The manifest named another archive, and the build kept the extracted version of a file that a later edge replaces.
- **Cause:** That edge observed the time of the extraction's output, which `tar` preserved, and the old archive.
- **Fix:** As with Ninja, a changed command of an edge that writes among the sources makes such descendants outdated.
- **Test:** `NinjaRecordsIT#copyIsRepeatedAfterTheExtractionCommandHasChanged`
