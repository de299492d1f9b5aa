# An override of a generator makes a nested make overwrite an edit

- **Found by** a model tester.
- **How it showed:** After `restart --env` of an edge that read `config.def.h` and wrote two files, a nested `make` regenerated the edited `config.h`, and the build succeeded.
- **Cause:** The edge counts as a nested build, so the files that it has read are advanced. Edited outputs are advanced with them only if the reads are unknown.
- **Attempts:** None for this case, for lack of time. Always advancing edited outputs had caused [override-advances-locally-built-object](override-advances-locally-built-object.md).
- **Test:** `NinjaSourceWritersIT#overrideOfAGeneratorKeepsAnEditedFileOfANestedBuild`.
- **Closed** by [local edges](../ninja-local-edges.md).
