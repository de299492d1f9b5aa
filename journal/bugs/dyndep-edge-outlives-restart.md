# An edge of an old dyndep file outlived a restart

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** Reversing a dependency between two modules failed with a cycle.
- **Cause:** Edges from dyndep files were never removed.
- **Fix:** The plan marks them, and `DyndepEdges` removes all those of a file when it gets a new version. Revoking only the edges that oppose a new one was rejected, since a real cycle would then alternate forever. Edges of older records count as declared.
- **Test:** `SupersessionTest#newDyndepFileCanReverseADependency`
