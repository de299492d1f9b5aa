# An edit was overwritten after an unobservable edge had failed

- **Found by** a model tester, once, and reproduced by a model from the code.
- **How it showed:** An edge deleted its stamp and failed. The next build wrote over an edit of the edge's file among the sources, and succeeded.
- **Cause:** It remained of [edit-lost-after-failed-repetition](edit-lost-after-failed-repetition.md). Without the stamp, every declared input counted as newer, and only a recorded
  observation showed that it was unchanged. An unobservable edge has none.
- **Fix:** The record keeps the time of the deleted output.
- **Test:** `NinjaSourceEditsIT#outputThatAFailedUnobservableEdgeHasDeletedDoesNotCostAnEdit`.
