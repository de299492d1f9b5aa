# A deleted Fortran module failed every build

- **Found by** a model tester.
- **How it showed:** After a module among the sources had been deleted, its edge was up to date and its readers failed.
- **Cause, fix and test:** Those of [fortran-module-among-sources-stays-stale](fortran-module-among-sources-stays-stale.md).
