# `exec` made outdated objects of a nested build look current

- **Found by** a model tester.
- **How it showed:** A source of an `ExternalProject` was edited, and `exec true` ran in the incremental build. The new objects were withheld, and every later build succeeded with the old program.
- **Cause:** Each withheld path counted as edited during the run, which dated the old objects after the edited source.
- **Fix:** That special case is deleted. The withheld files are advanced together with what their writers have read, and [keep their order](advanced-object-hides-moved-fix.md).
- **Test:** `NinjaNestedBuildsIT#withheldObjectStaysOutdatedAfterExec`.
