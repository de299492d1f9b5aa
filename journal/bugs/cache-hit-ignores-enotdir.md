# A cache hit hid ENOTDIR

**Found by** a model tester. An include directory was absent, and then its parent became a regular file. GCC fails for
that, but the compile came from the cache.

**Cause.** ENOENT and ENOTDIR were one answer.

**Fix.** The answer for an absent path says whether its nearest existing ancestor is a file.

**Test.** `TreeViewTest.pathBelowAFileDiffersFromOneBelowAnAbsentDirectory`.
