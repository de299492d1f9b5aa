# A run succeeded when a holder returned with an empty disk

- **Found by:** a model tester.
- **How it showed:** The final output was listed on no machine.
- **Cause:** Success asked only whether a holder's worker was fenced, not for its incarnation.
- **Fix:** It needs a live holder. A run now succeeds only through a record that the leader commits after a holder of each final output has answered with an intact pin. Cost: one call to the holders and one more commit at the end of each run, and a run waits while no holder answers.
- **Test:** `BrokenStoreIT#aFinalOutputThatWasLostJustBeforeTheEndIsRebuilt`, `StorageMaintenanceTest#rebuildsInsteadOfConfirmingIfNoHolderAnswers`
