# An edit through `exec` survived a new extraction

- **Found by** a model tester.
- **How it showed:** `exec` edited an extracted source and built it. The next build extracted the archive again, with the archive's times, and its nested build kept the edited object.
- **Cause:** An advanced time belongs to the submitted version of a file, and ends when an ancestor writes the file again.
- **Fix:** Later tasks see the undeclared files that such an attempt has added to the build directory as dated in 1980, in their order, until they are written again. The local times stay.
  [Backdating all outputs failed](backdated-header-keeps-stale-nested-object.md) because of what had been made from their earlier versions, and a new file has none.
- **Test:** `NinjaNestedBuildsIT#nextBuildUndoesAnEditThroughExecIfTheSourceIsExtractedAgain`.
- **Cost:** A new field in the build directory's state.
- **Remainder:** [overridden-object-survives-new-extraction](overridden-object-survives-new-extraction.md).
