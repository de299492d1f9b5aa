# A nested build with one output and unknown reads keeps a debugging change

- **Found by** a model. It remains of [single-output-make-keeps-override](single-output-make-keeps-override.md).
- **How it shows:** `exec` changes the only output of an edge that runs `make`, or an attempt with an override writes it and has unknown reads. The next build reruns the edge, and `make` keeps the file.
- **Cause:** Without its reads, such an attempt looks like any generator.
- **Failed attempt:** Advancing all sources for it [broke unrelated nested builds](failed-generator-override-makes-nested-make-regenerate.md), and was undone.
- **Tests:** `NinjaNestedBuildsIT#nextBuildUndoesAnEditOfASingleOutputThroughExec` and `#nextBuildUndoesAFailedOverrideOfASingleOutput`.
- **Closed** by [local edges](../ninja-local-edges.md).
