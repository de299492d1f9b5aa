# A failed first start saved the option that caused it

- **Found by:** A model tester.
- **Symptom:** After `--cgroup-directory` was removed from the unit, the worker failed with the same error.
- **Cause:** `node.properties` was written before the worker had started with it.
- **Fix:** It is written after the start. A worker whose first start failed joins again.
- **Test:** `DeploymentIT#workerJoinsWithATokenAndRestartsWithoutIt`.
