# An attach undid a generated source and kept its record

- **Found by** a model tester.
- **How it showed:** A restarted ancestor failed, and `--attach` undid the header that a later edge had written among the sources. Later builds succeeded with the old one.
- **Cause:** The edge kept the record of the first publication, which does not observe that file.
- **Fix:** That of [exec-in-ancestor-loses-generated-source](exec-in-ancestor-loses-generated-source.md).
- **Test:** `NinjaSourceWritersIT#sourceThatAttachHasUndoneIsWrittenInTheNextBuild`.
