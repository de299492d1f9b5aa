# A test ran its old executable in a project that was configured through a link

**Found by** a model tester, with an `EXCLUDE_FROM_ALL` executable. An argument such as `-DEXE=PATH` had the same effect.

**Cause.** CMake writes the path through the link, and the graph knows only the real build directory.

**Fix.** `CTestListing` also looks a path up with the links in each prefix resolved, and takes a path that follows `=`.

**Test.** `TestVerdictIT.executableOutsideTheTargetsIsBuiltAgain`.
