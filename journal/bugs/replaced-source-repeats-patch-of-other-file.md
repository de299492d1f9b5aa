# A replaced source repeated the patch of another file

- **Found by** a model tester, in an unreleased fix.
- **How it showed:** An edge patched two files, of which `restart --source` had replaced one. The next build patched the other one again.
- **Cause:** The edge was made outdated, but its change of the other file was published.
- **Fix:** The in-place changes of such an edge outside the build directory are withheld too, unless it has written [other files](replaced-source-loses-guarded-patch.md).
- **Test:** `NinjaSourceWritersIT#edgeThatHasPatchedAReplacedSourcePatchesItsOtherSourceOnce`.
