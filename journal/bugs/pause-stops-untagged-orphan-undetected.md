# A pause stopped an untagged orphan that no inspection covered

- **Found by:** a model tester, as a lead from the code.
- **How it showed:** Without namespaces, every pause stops the orphans that have overwritten `RLIMIT_LOCKS`. No attempt counted as
  disturbed, whatever the stop did to them.
- **Cause:** Such a process belongs to no sandbox's tree, and its owner is unknown.
- **Fix:** Its stop disturbs every attempt that had started before the orphan appeared.
- **Test:** `FreezerTest#stopOfUntaggedOrphanDisturbsOnlyTheTasksThatCanOwnIt`
- **Cost and limits:** Those attempts can belong to other runs. The stopped time still counts against the `timeout` of an owner that was
  not paused, which then runs again.
