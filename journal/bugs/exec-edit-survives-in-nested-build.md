# A nested build kept the result of `exec` or of an override

- **Found by** a model tester, as this case and as `env-override-survives-in-nested-build`.
- **How it showed:** After an edit through `exec`, or `restart --env`, the next build ran the edge again. Its `make` kept the published objects, and the build succeeded with them for good.
- **Cause:** Those objects were newer than the local sources.
- **Fix:** Later tasks see what such an attempt has read as newer than its outputs, and all sources if its reads are unknown. Backdating the outputs [failed](backdated-header-keeps-stale-nested-object.md). A source whose change was withheld is advanced too, which covers the descendants.
- **Tests:** `NinjaNestedBuildsIT#nextBuildUndoesAnOverriddenVariable` and `#nextBuildUndoesAnEditThroughExec`.
- **Cost:** Nested builds repeat what depends on those files.
- **Limit:** The local files keep their times, so plain `ninja` keeps them, as in [plain-ninja-keeps-overridden-nested-output](plain-ninja-keeps-overridden-nested-output.md).
