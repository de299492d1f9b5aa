# An unprivileged worker could not rename a directory

- **Found by:** a model tester.
- **How it showed:** `cmake -E rename` of an earlier edge's directory failed with `EXDEV` unless the worker was root.
- **Cause:** An overlay needs redirects to rename a lower directory, and `userxattr` rules them out.
- **Fix:** While the call waits in the seccomp filter, `DirectoryCopyUp` rebuilds the directory in the upper layer from hard links. If that
  fails, the attempt runs again without the filter.
- **Test:** `NinjaFilesIT#undeclaredChangesWorkForAnOrdinaryUser`
- **Cost and limits:** The tree is copied, and a process that has one of its directories open keeps the old, empty one (`unprivileged-rename-empties-working-directory`). A task that runs
  without the filter still gets `EXDEV`.
