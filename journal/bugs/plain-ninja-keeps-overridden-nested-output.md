# Plain `ninja` keeps a nested output of an override (open)

- **Found by** a model tester. It remains of [plain-ninja-keeps-stale-nested-output](plain-ninja-keeps-stale-nested-output.md).
- **How it shows:** After `restart --source`, `ninja` runs the edge again, whose `make` keeps the program of the replaced source. `freezeframe ninja` rebuilds it.
- **Cause:** The nested outputs are newer than the local source.
- **Fix left to try:** `make` compares only those two times, so one must change. Touching the source breaks "no override changes local sources", and backdating the outputs breaks
  "an output is newer than the files that its task saw". Neither has been built.
- **Test:** `NinjaNestedBuildsIT#localBuildUndoesAReplacedSource`, expected to fail.
