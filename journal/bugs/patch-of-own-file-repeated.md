# A patch is repeated by an edge that also extracts or compiles (open)

- **Found by** a model, while fixing [vendored-patch-repeated-after-undeclared-change](vendored-patch-repeated-after-undeclared-change.md), of which it remains.
- **How it shows:** An edge that `ninja` would not have run patches a file a second time, and the build succeeds, if
  - the edge has created that file itself, and keeps it if it exists,
  - an ancestor has created it, and the edge also writes undeclared ELF files or archives, or
  - the edge is unobservable, and `ninja` has applied the patch before the first `freezeframe ninja`.
- **Cause:** The first two make the calls of an incremental tool that updates its state files. In the third, nothing has recorded the original.
- **Failed attempt:** Counting every read and changed file among the sources as a patch fixed the first two. But an edit of one of three files in a nested CMake build then took two runs and four
  compiles instead of one each, every time, and an edge that appends to its own log lost the earlier lines. It was undone.
- **Fix left to try:** Let the worker report a file that one execution has written, read and written again, which a patch after an extraction does in the first build.
- **Test:** `NinjaSourceEditsIT#edgeThatExtractsOnceDoesNotPatchTwice`, expected to fail.
