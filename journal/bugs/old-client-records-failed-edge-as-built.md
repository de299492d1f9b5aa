# An old client recorded a failed edge as built

- **Found by:** a model tester.
- **How it showed:** A client of the first release skipped an edge that had failed after writing its output, and built the product from the
  partial file.
- **Cause:** `build-results` marks such results only with fields that this client ignores.
- **Fix:** The request must have `accepts_irregular_results`, and is otherwise refused with the advice to upgrade.
- **Test:** `NinjaLocalFilesIT#refusesResultsToAClientThatMayMisreadThem`
- **Cost and limits:** Clients of both earlier releases cannot collect Ninja builds from an upgraded cluster, because their requests are
  identical.
