# An overridden object survives a new extraction

- **Found by** a model. It remains of [exec-edit-survives-new-extraction](exec-edit-survives-new-extraction.md).
- **How it shows:** In an incremental build, `restart --env` replaces an existing object of a nested build. The next build extracts the sources again with old times, and the nested build keeps that object.
- **Cause:** The extraction ends the advanced times of the sources, and only new files are backdated.
- **Failed attempt:** Backdating files that have an earlier version [kept stale consumers](backdated-header-keeps-stale-nested-object.md).
- **Fix left to try:** Backdate the object only in the view of its own edge, which needs a layer for that task alone.
- **Test:** `NinjaNestedBuildsIT#nextBuildUndoesAnIncrementalOverrideIfTheSourceIsExtractedAgain`.
- **Closed** by [local edges](../ninja-local-edges.md).
