# The repetition of a failed writer erased its failure

- **Found by** a model tester, in the fix of failed-test-loses-shared-file-writes.
- **How it showed:** A flaky edge that had appended to a shared log passed when it was repeated, and the run succeeded without a held sandbox.
- **Cause:** The outcome of the repetition replaced the failure.
- **Fix:** The repetition supplies only the files, and the failure stays. Under `--on-failure hold` nothing is repeated.
- **Test:** `SupersessionTest#failureStaysIfItsTaskPassesAfterTheOtherWritersOfItsFiles`, `SupersessionTest#heldSandboxIsNotGivenUpForTheOrderOfWriters`
