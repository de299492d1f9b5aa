# An override of a failed compile made a nested make overwrite an edit

- **Found by** a model tester, in an unreleased fix, as this case and as `failed-compile-override-makes-nested-make-regenerate`.
- **How it showed:** An unrelated compile failed again after `restart --env`. In the next build a nested `make` replaced an edited `config.h`, or started an `automake` that was not installed.
- **Cause:** After [single-output-make-keeps-override](single-output-make-keeps-override.md), the depfile made the compile count as a nested build. Its reads were unknown, so all sources were advanced, but not the published files derived from them.
- **Fix:** An attempt with a depfile and at most one other file is no nested build. When all sources are advanced, so are the edited published files among them, so they keep their order relative to their sources.
- **Test:** `NinjaNestedBuildsIT#failedOverrideKeepsAnEditedGeneratedSource`.
- **Limit:** After a failed override of an edge that has written several files, a nested `make` can still regenerate an unedited file that an independent edge has written.
