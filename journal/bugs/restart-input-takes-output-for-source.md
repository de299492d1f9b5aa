# `--input` took an undeclared output for a source

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** The task read the previous build's header.
- **Cause:** Undeclared outputs are known only while their task has a result, and any other file in the build directory counted as a source.
- **Fix:** Such a path is refused. Every task sees the sources without `--input`.
- **Test:** `NinjaRestartIT#undeclaredOutputOfAnUnfinishedTaskIsNotTakenForASource`
