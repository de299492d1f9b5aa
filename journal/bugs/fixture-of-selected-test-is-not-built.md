# A fixture ran its old executable under --test-regex

**Found by** a model tester. The selected test passed although the source of its fixture's `EXCLUDE_FROM_ALL` executable failed.

**Cause.** The targets came from the listing that numbers the tests, which excludes those that CTest adds for fixtures.

**Fix.** If a selected test requires a fixture, a second listing with the fixtures supplies the targets.

**Test.** `TestVerdictIT.executableOutsideTheTargetsIsBuiltAgain`.
