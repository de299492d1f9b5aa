# An old client kept the output of `restart --command`

- **Found by:** a model tester.
- **How it showed:** A client of the first release said "No work to do" with the debugging command's output in the build directory.
- **Cause:** `build-results` marks such results only with fields that this client ignores.
- **Fix:** The request must have `accepts_irregular_results`, and is otherwise refused with the advice to upgrade.
- **Test:** `NinjaLocalFilesIT#refusesResultsToAClientThatMayMisreadThem`
- **Cost and limits:** Clients of both earlier releases cannot collect Ninja builds from an upgraded cluster, because their requests are
  identical.
