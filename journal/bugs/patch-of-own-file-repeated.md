# An edge patches a file that it has created a second time

- **Found by** a model, while working on [vendored-patch-repeated-after-undeclared-change](vendored-patch-repeated-after-undeclared-change.md). 0a19352c removed its test and README row,
  and a model tester found that the bug remains.
- **How it shows:** An edge creates a source unless it exists, and patches it. `--rebuild` patches it again, and the build succeeds.
- **Cause:** The edge makes the calls of an incremental tool that updates its state files.
- **Failed attempt:** Counting every read and changed file among the sources as a patch fixed it. But an edit of one of three files in a nested CMake build then took two runs and four
  compiles instead of one each, and an edge that appends to its own log lost the earlier lines. It was undone.
- **Fix:** That of [vendored-patch-repeated-after-undeclared-change](vendored-patch-repeated-after-undeclared-change.md), which compares content and so leaves state files and logs alone.
- **Test:** `NinjaSourceEditsIT#edgeThatExtractsOnceDoesNotPatchTwice`.
