# An edge patches a file that it has created a second time (open)

- **Found by** a model, while working on [vendored-patch-repeated-after-undeclared-change](vendored-patch-repeated-after-undeclared-change.md). 0a19352c removed its test and README row,
  and a model tester found that the bug remains.
- **How it shows:** An edge creates a source unless it exists, and patches it. `--rebuild` patches it again, and the build succeeds.
- **Cause:** The edge makes the calls of an incremental tool that updates its state files.
- **Failed attempt:** Counting every read and changed file among the sources as a patch fixed it. But an edit of one of three files in a nested CMake build then took two runs and four
  compiles instead of one each, and an edge that appends to its own log lost the earlier lines. It was undone. No fix has been attempted since.
- **Fix left to try:** Let the worker report a file that one execution has written, read and written again, which a patch after an extraction does in the first build.
- **Test:** `NinjaSourceEditsIT#edgeThatExtractsOnceDoesNotPatchTwice`, expected to fail.
