# A rerun of an order-only ancestor overwrote an edit

- **Found by** a model tester, in an unreleased fix.
- **How it showed:** An edge copied a template into a directory of an order-only ancestor, and ran again over an edit whenever that ancestor did.
- **Cause:** An edge observes the time of its ancestor's output in place of the files that it creates or patches among the sources, and order-only ancestors counted.
- **Fix:** Only ancestors through explicit and implicit inputs count, as with Ninja.
- **Test:** `NinjaRecordsIT#orderOnlyAncestorRepeatsNeitherACopyNorAPatch`
