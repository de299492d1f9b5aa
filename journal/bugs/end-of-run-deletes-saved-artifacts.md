# The end of a run deleted saved artifacts

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** After `cancel` or an unrelated failure, the artifacts of a finished receiver and of its consumers were gone.
- **Cause:** The end of a run superseded its live attempts with the plan of a restart, which also takes their finished consumers.
- **Fix:** From log format 3 on, the end of a run stops only live attempts (`SupersessionPlan.forEndOfRun`). Older records keep their effect. The simulator's checks of P6 and of unrelated reruns had encoded the old behavior. They now let a finished receiver outlive a sender that the end of the run stopped, for as long as the run stays finished, and no longer let the end of a run touch any finished task.
- **Test:** `EndOfRunTest#keepsResultsThatConsumedFromALiveSender`
