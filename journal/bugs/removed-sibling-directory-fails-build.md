# A directory that another program removed on the worker failed a build

- **Found by:** A model tester.
- **Symptom:** An unrelated entry of the project's nearest ancestor changed during a setup. The task failed with "Sandbox setup failed", and was not retried.
- **Cause:** The skeleton and its mounts came from two listings, and a mount accepted no `ENOENT`.
- **Fix:** Both come from one listing. A directory that has been deleted since stays empty. Any other failure of such a mount counts as the worker's, so the task runs again.
- **Test:** `MountPointsTest#directoriesThatAnotherProgramRemovesFailNoSetup`.
