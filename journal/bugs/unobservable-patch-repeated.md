# An unobservable patch was applied in every build

- **Found by** a model tester, with a CMake that calls `io_uring_setup`.
- **How it showed:** The patch was applied once more in each build, and the build succeeded.
- **Cause:** An unobservable edge runs in every build, on the file that it has left.
- **Fix:** That of [vendored-patch-repeated-after-undeclared-change](vendored-patch-repeated-after-undeclared-change.md). Without observations, every change of an existing
  undeclared file counts as a patch, unless the edge has created the file or is a nested build.
- **Test:** `NinjaSourceEditsIT#unobservablePatchIsAppliedOnce`.
- **Cost:** Each build with such an edge takes two runs, unless its patch is idempotent.
- **Rejected, not built:** Skipping the edge as `ninja` does would reuse an unobservable result. Running the creator first does nothing for a clone that keeps an existing directory.
