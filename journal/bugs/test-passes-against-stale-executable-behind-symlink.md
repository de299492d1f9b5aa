# A test ran its old executable in a project that was configured through a link

**Found by** a model tester, with an `EXCLUDE_FROM_ALL` executable.

**Cause.** CMake writes the path through the link, and the graph knows only the real build directory.

**Fix.** `CTestListing` also looks a path up with the links in each prefix resolved.
Building an executable in an argument such as `-DEXE=PATH` was tried and undone: a test may expect it not to compile, and `ctest` does not build it.

**Test.** `TestVerdictIT.executableOutsideTheTargetsIsBuiltAgain`, and `#executableInADefinitionIsLeftToATestThatExpectsItNotToCompile` for the undone change.
