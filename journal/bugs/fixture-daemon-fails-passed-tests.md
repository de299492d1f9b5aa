# A fixture's process failed passed tests

**Found by** a model tester. A background process inherited CTest's descriptor of `LastTest.log`, and the task failed
for an open output.

**Cause.** The search for writers did not know the scratch paths, which are never saved.

**Fix.** It skips them.

**Test.** `TestVerdictIT.fixtureMayLeaveAProcessWithTheLogOfCtest`.
