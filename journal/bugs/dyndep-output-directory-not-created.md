# The directory of a dyndep file's output was not created

- **Found by** a model tester.
- **How it showed:** After `CMAKE_Fortran_MODULE_DIRECTORY` had been deleted, every build failed until it was created again.
- **Cause:** A worker created only the directories of the outputs in the manifest.
- **Fix:** It also reads the edge's dyndep file from its layers (`DyndepOutputs`), and so depends on `ninja.manifest` as the coordinator does. Passing the outputs from the leader would have
  needed a new field in the replicated state, or I/O for each specification.
- **Test:** `NinjaDyndepIT#directoryOfAnImplicitOutputIsCreated`.
- **Cost:** Each such attempt parses its dyndep file.
