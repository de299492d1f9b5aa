# A nested build with one output kept an override

- **Found by** a model tester.
- **How it showed:** After `restart object --env` of an edge that runs `make object`, the next build reran the edge, `make` found its target current, and the overridden output stayed.
  Such an output also stayed newer than a source that was edited during the run, so plain `ninja` kept it.
- **Cause:** `OutputPublisher` took an attempt for a possible nested build only if it had written several files.
- **Fix:** One file is enough if the attempt is [known to have looked it up](unobserved-single-output-make-keeps-override.md), [unless the edge has a depfile](failed-compile-override-loses-edit.md). Outputs are dated before an edit in every build.
- **Tests:** `NinjaNestedBuildsIT#nextBuildUndoesAnOverrideOfASingleOutput` and `#localBuildFollowsAnEditDuringTheRun`.
- **Cost:** Every publication reads the status of every submitted file. After an override of such an edge, nested builds and precompiled headers that use the files it has read are built again.
