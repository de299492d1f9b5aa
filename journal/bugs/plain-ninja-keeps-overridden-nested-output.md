# Plain `ninja` keeps a nested output of an override

- **Found by** a model tester. It remains of [plain-ninja-keeps-stale-nested-output](plain-ninja-keeps-stale-nested-output.md).
- **How it shows:** After `restart --source`, `ninja` runs the edge again, whose `make` keeps the program of the replaced source. `freezeframe ninja` rebuilds it.
- **Cause:** The nested outputs are newer than the local source.
- **Failed attempt:** The publication dated the run's outputs, in their order, just before the replaced local source, and only on the client. The test passed. But the same edge also updated a header with `cmp -s || cp`,
  and a nested `make` outside the run had built an object from the earlier header. The next `ninja` then succeeded with that stale object, which it had rebuilt before the change. It was undone,
  like the [earlier backdating](backdated-header-keeps-stale-nested-object.md).
- **Why no rule within the promises exists:** The output must be written (NIN-3), and `make` rebuilds it only if it is older than the source. It must also be newer than whatever was made from its previous version,
  including copies outside the build, and those are newer than the source. No time of the output satisfies both, so the source's time would have to change, which "no override changes local sources" (NIN-16) forbids.
  Dating back only the files whose writer compares times is not possible, because `make` and `cmake -E copy_if_different` can both decide by one `stat`.
- **Test:** `NinjaNestedBuildsIT#localBuildUndoesAReplacedSource`.
- **Closed** by [local edges](../ninja-local-edges.md).
