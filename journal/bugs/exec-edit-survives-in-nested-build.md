# A nested build kept the result of `exec` or of an override

- **Found by** a model tester, as this case and as `env-override-survives-in-nested-build`.
- **How it showed:** After an edit through `exec`, or `restart --env`, the next build ran the edge again. Its `make` kept the published objects, and the build succeeded with them for good.
- **Cause:** Those objects were newer than the local sources.
- **Fix:** Tasks see the files of such an attempt as 50 years older, until they are written again or change. A source whose change was withheld counts as edited during the run, which covers the descendants.
- **Tests:** `NinjaNestedBuildsIT#nextBuildUndoesAnOverriddenVariable` and `#nextBuildUndoesAnEditThroughExec`.
- **Cost:** The nested build repeats all that the attempt had built.
- **Limit:** The local files keep their times, so plain `ninja` keeps them, as in [plain-ninja-keeps-overridden-nested-output](plain-ninja-keeps-overridden-nested-output.md).
