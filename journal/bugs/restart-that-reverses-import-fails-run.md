# A restart that reversed an import failed the run

- **Found by** a model tester.
- **How it showed:** In an incremental build, a restart replaced two Fortran sources so that each took the other's role. The run failed with a cycle.
- **Cause:** The client planned the dependencies of a current dyndep file as ordinary ones, which the coordinator never removes.
- **Fix:** `PlanBuilder` lists them in `dyndep_dependencies`.
- **Test:** `NinjaDyndepIT#restartCanReverseADependencyBetweenEdgesThatWereUpToDate`.
