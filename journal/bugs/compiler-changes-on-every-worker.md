# A build mixed two compilers

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** The compiler was replaced on all workers during a pause, and the build succeeded with objects of both.
- **Cause:** The last accepting worker ran the task with its other version, and added a notice to the log.
- **Fix:** That fallback is deleted. The task waits while any unfenced worker may have the version, and otherwise fails with the cause. Cost: an upgrade of a compiler on all workers fails the builds that are running. The test that expected the notice now expects the failure.
- **Test:** `ToolchainIT#buildFailsIfTheProgramChangesOnEveryWorker`
