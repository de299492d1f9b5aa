# The report of -T Test had one test

**Found by** a model tester, with `-T Test` in `CMAKE_CTEST_ARGUMENTS`.

**Cause.** Each task wrote its own `Test.xml`, and the last one was kept.

**Fix.** `-T` and `-D DASHBOARD` are refused like `--output-junit`. The target `test` takes them.

**Test.** `TestVerdictIT.dashboardReportIsRefused`.
