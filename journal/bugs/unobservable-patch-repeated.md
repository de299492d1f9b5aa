# An unobservable patch is applied in every build

- **Found by** a model tester, with a CMake that calls `io_uring_setup`.
- **How it shows:** The patch is applied once more in each build, and the build succeeds.
- **Cause:** An unobservable edge runs in every build, on the file that it has left.
- **Rejected, not built:** Skipping the edge as `ninja` does would reuse an unobservable result. Refusing the second change would refuse every nested build behind
  `sccache`, which updates the files of its configuration in the same way. Running the creator first does nothing for a clone that keeps an existing directory.
- **Failed attempt and fix:** Those of [vendored-patch-repeated-after-undeclared-change](vendored-patch-repeated-after-undeclared-change.md).
- **Cost:** Since the edge runs in every build, every build after the first fails until its command skips a patched file.
- **Test:** `NinjaSourceEditsIT#unobservablePatchIsAppliedOnce`.
