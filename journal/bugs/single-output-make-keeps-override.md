# A nested build with one output keeps an override (open)

- **Found by** a model tester.
- **How it shows:** After `restart object --env` of an edge that runs `make object`, the next build reruns the edge, `make` finds its target current, and the overridden output stays.
- **Cause:** `OutputPublisher` counts an attempt as an irregular build only if `fileCount > 1`.
- **Fix:** None has been attempted. To try: count an attempt with one file too, or remove an overridden output before its edge runs again.
- **Test:** `NinjaNestedBuildsIT#nextBuildUndoesAnOverrideOfASingleOutput`, expected to fail.
