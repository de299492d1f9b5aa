# A new command linked the previous build's library

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** `-l:libextra.a` was not recognized, so the task did not follow the producer.
- **Cause:** Dependencies were guessed from the words of the command, and nothing checked what it had read.
- **Fix:** The result of a task with an override stays hidden until a verdict has compared its observations with the outputs of unordered tasks (`UnorderedReads`). It then follows those, and runs again if they differ. Depending on every other task was rejected, since a `step` could then never run it. Cost: one more verdict.
- **Test:** `NinjaRestartIT#newCommandFollowsTheProducerOfAnOutputThatItDoesNotName`
