# A replaced source repeats a patch

- **Found by** a model tester.
- **How it showed:** Two edges patched one file, and one of them also rewrote a file that `restart --source` had replaced. The next build repeated a patch and succeeded.
- **Cause:** Every writer of a withheld path runs again, although the other edge's version has been published. By the code, a single edge that also writes other files repeats its patches too, or skips that of the replaced file if one is a marker, since nothing but the replaced file is withheld for it.
- **Attempts:** None for two edges, for lack of time. Withholding only the patches of an edge with other files caused [replaced-source-loses-guarded-patch](replaced-source-loses-guarded-patch.md). A fix would withhold all changes of the edge and of its descendants.
- **Test:** `NinjaSourceWritersIT#replacedSourceOfALaterEdgeRepeatsNoEarlierPatch`.
- **Closed** by [local edges](../ninja-local-edges.md).
