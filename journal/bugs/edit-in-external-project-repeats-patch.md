# An edit in the build directory repeated a patch

- **Found by** a model tester.
- **How it showed:** `ExternalProject` cloned into the build directory and patched a file. After an edit of it, the clone step did nothing and the patch was applied again.
- **Cause:** Only among the sources did a patching edge ignore the files of its ancestors.
- **Fix:** It does so in the build directory too, and runs when an ancestor replaces one.
- **Test:** `NinjaSourceEditsIT#patchInTheBuildDirectoryFollowsAReplacementAndNoEdit`.
