# An edit was overwritten after a failed repetition of its edge

- **Found by** a model tester.
- **How it showed:** An edge that `ninja` would not have run deleted its stamp and failed. The next build extracted over an edit.
- **Cause:** The missing stamp made it an edge that `ninja` would run.
- **Fix:** After a failure, a missing output counts only if the last success did not leave it either.
- **Test:** `NinjaSourceEditsIT#outputThatAFailedRepetitionHasDeletedDoesNotCostAnEdit`.
