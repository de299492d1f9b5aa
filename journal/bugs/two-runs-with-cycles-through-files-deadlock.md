# Two cycles through files deadlocked each other

- **Found by** a model tester, at 5adff8b7.
- **How it showed:** Each fitted alone, and both waited for memory forever.
- **Cause:** Only a member of a pure cycle of channels could be restarted for another cycle.
- **Fix:** Any waiting member of a younger cycle can. The fixed order keeps two cycles from restarting each other in turn.
- **Test:** `MemoryDeadlockTest#twoCyclesThroughFilesThatEachFitFinishOneAfterTheOther`
