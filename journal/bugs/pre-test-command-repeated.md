# `CTEST_CUSTOM_PRE_TEST` executed for each test, and on the client

- **Found by** a model tester, as this case and `dry-run-executes-pre-test-command`.
- **How it showed:** The command empties a directory of results. A test lost the file of its `DEPENDS`, and `-n --test` deleted the local results.
- **Cause:** Every start of `ctest` executes the command, even with `--show-only`.
- **Fix:** If `CTestCustom.cmake` names such a command or includes a file, all tests run in one task. The client lists them from a temporary directory whose own file unsets the commands.
- **Cost:** Such a suite is not distributed.
- **Test:** `TestVerdictIT#preTestCommandExecutesOnceAndNotInADryRun`.
