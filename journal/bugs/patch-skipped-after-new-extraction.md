# A new extraction stayed unpatched

- **Found by** a model tester, in an unreleased fix.
- **How it showed:** The extracting edge's declared output kept its time, so the patching edge did not run again.
- **Cause:** An edge observes the time of its ancestor's output in place of the files that it creates or patches among the sources, and that time did not change.
- **Fix:** It also observes that ancestor's declared inputs, unless the ancestor has `restat`. If the output is outside the build directory, a patched file stays an input of the patch.
- **Test:** `NinjaRecordsIT#patchIsRepeatedAfterAnExtractionWhoseOutputKeepsItsTime`
