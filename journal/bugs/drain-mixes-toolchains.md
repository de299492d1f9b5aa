# A drain made a build mix toolchains

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** The only worker with the submitted compiler was drained briefly, and the others ran its tasks.
- **Cause:** The last accepting worker ran the task with its other version, and added a notice to the log.
- **Fix:** That fallback is deleted. The task waits while any unfenced worker may have the version, and otherwise fails with the cause. Cost: an upgrade of a compiler on all workers fails the builds that are running.
- **Test:** `ToolchainIT#tasksWaitForTheOnlyWorkerWithTheirToolchainWhileItIsDrained`
