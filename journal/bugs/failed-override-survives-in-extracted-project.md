# A failed override survived in an extracted project

- **Found by** a model tester.
- **How it showed:** The build step of an `ExternalProject` from an archive failed, also with `restart --env CFLAGS=...`. Once the cause was gone, the build succeeded with the objects of that flag.
- **Cause:** A failure has no observations, and for unknown reads no generated file was advanced.
- **Fix:** The outputs of the attempt's ancestors count as read (`AncestorOutputs`). Other outputs do not, since they may be outdated.
- **Test:** `NinjaNestedBuildsIT#nextBuildUndoesAFailedOverrideOfExtractedSources`.
- **Cost:** The nested builds of the ancestors can repeat work.
