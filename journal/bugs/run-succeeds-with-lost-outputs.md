# A run succeeded although both holders of a final output had died

- **Found by:** a model tester.
- **How it showed:** They had not been fenced yet, and the download failed.
- **Cause:** Success rested on replicated state alone.
- **Fix:** A run now succeeds only through a record that the leader commits after a holder of each final output has answered with an intact pin. Cost: one call to the holders and one more commit at the end of each run, and a run waits while no holder answers.
- **Test:** `BrokenStoreIT#aFinalOutputThatWasLostJustBeforeTheEndIsRebuilt`, `StorageMaintenanceTest#rebuildsInsteadOfConfirmingIfNoHolderAnswers`
