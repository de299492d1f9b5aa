# The directory of a dyndep file's output is not created (open)

- **Found by** a model tester.
- **How it shows:** After `CMAKE_Fortran_MODULE_DIRECTORY` has been deleted, every build fails until it is created again.
- **Cause:** A worker creates only the directories of the outputs in the manifest.
- **Fix left to try:** Pass the implicit outputs that `DyndepResolver` finds to the worker. No attempt has been made.
- **Test:** `NinjaDyndepIT#directoryOfAnImplicitOutputIsCreated`, expected to fail.
