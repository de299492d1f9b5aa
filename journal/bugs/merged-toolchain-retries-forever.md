# A toolchain of a merged manifest was retried forever

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** Over 1,400 attempts in 20 s.
- **Cause:** The scheduler registered a run's toolchains only at its submission, so it could exclude no worker for a new one.
- **Fix:** It registers them at each change of the graph.
- **Test:** `NinjaRestartIT#taskFailsIfAProgramOfAMergedManifestChangesOnEveryWorker`
