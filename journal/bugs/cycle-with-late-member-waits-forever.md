# Two cycles with late members deadlocked each other

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** The early members held all memory.
- **Cause:** A receiver that its sender may wait for was never restarted.
- **Fix:** A member of another cycle is restarted if it has a ready peer, and then starts only together with that peer.
- **Test:** `MemoryDeadlockTest#cyclesWithLateMembersRunOneAfterTheOther`
