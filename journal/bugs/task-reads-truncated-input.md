# A task read a truncated input

- **Found by:** a model tester.
- **How it showed:** `open` with `O_RDONLY | O_TRUNC` on the stored blob breaks no read lease, and the task saw an empty input.
- **Cause:** Large inputs were hard links into the blob store, shown through an overlay.
- **Fix:** `LinkedInputs` and its read leases are deleted, and every input is a verified copy. Cost: one more copy of each large input, in time and space (not measured).
- **Test:** `PrivateInputsIT#damageToTheStoreDoesNotReachARunningTask`. The tests of `LinkedInputsIT` expected a rerun after damage; they now expect intact reads in the first attempt.
