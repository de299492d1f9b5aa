# A Fortran module among the sources stayed stale

- **Found by** a model tester.
- **How it showed:** With `CMAKE_Fortran_MODULE_DIRECTORY` among the sources, a program was built from the module of another build directory.
- **Cause:** `SourceTreeOutputs` knew only the outputs in the manifest, so one that a dyndep file declares counted as editable.
- **Fix:** It uses the dyndep files as the run has left them. An earlier record with such a path makes its edge execute.
- **Test:** `NinjaSourceEditsIT#dyndepOutputAmongTheSourcesIsNotEditable`.
