# A test behind a launcher ran an old executable

**Found by** a model tester. With `cmake -E env` before it, an executable that was not among the targets was not linked
again.

**Cause.** Only the first word of the command was examined.

**Fix.** Every absolute path of a linked file in the command becomes a target. A relative argument does not, since it
can name a target that the test expects not to compile.

**Test.** `TestVerdictIT.executableBehindALauncherIsBuiltUnlessItsTestIsDisabled`.
