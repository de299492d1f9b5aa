# A replaced source made later builds skip its patch

- **Found by** a model tester.
- **How it showed:** An edge patched the replacement of `restart --source`, which is not published. Later builds succeeded with the unpatched local file.
- **Cause:** The edge was recorded as up to date, and its record does not observe that file.
- **Fix:** That of [exec-in-ancestor-loses-generated-source](exec-in-ancestor-loses-generated-source.md).
- **Test:** `NinjaSourceWritersIT#patchOfAReplacedSourceIsAppliedToTheLocalFileInTheNextBuild`.
