# An edge that returned to the manifest repeated its patch

- **Found by** a model tester.
- **How it showed:** A CMake option was turned off for one build and on again. Its edge patched a vendored source twice, and the build succeeded.
- **Cause:** Each build dropped the records of the edges that its manifest lacked, whereas `ninja` keeps its log entries.
- **Fix:** Such a record stays while its first output exists. It is dropped if a run replaces one of the sources that it has written, since a returning patch would otherwise miss a new extraction.
- **Cost:** Each build loads and checks the records of the other configurations too.
- **Test:** `NinjaSourceWritersIT#edgesThatReturnToTheManifestAreUpToDate` and `#patchThatReturnsToTheManifestFollowsAnExtractionInItsAbsence`.
