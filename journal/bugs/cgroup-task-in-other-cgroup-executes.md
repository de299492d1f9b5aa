# A process that had changed its cgroup executed in a `frozen` run

- **Found by:** a model tester.
- **How it showed:** With the cgroup freezer, a child that a task had moved to another cgroup wrote heartbeats throughout a pause.
- **Cause:** The freezer read only `cgroup.events`, and never compared the cgroup with the sandbox's processes.
- **Fix:** `CombinedFreezer` walks the process tree once the cgroup is frozen, and gives the processes outside it to a signal freezer.
- **Test:** `FreezerTest#stopsProcessThatHasMovedToAnotherCgroup`
- **Cost and limits:** Each cgroup stop and verification walks the tree. Moving the process back for the stop was rejected, because systemd
  deletes a scope that has become empty.
