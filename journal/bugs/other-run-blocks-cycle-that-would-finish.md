# Another run deadlocked a cycle that would have finished

- **Found by** a model tester, in an attempt at [oversized-cycle-blocks-other-runs](oversized-cycle-blocks-other-runs.md).
- **How it showed:** A run of 30 s was still stuck after 12 minutes, because one short task of another run had needed its memory.
- **Cause:** An early member, which would have ended by its `timeout`, was restarted. The late member then started first, and waited for it.
- **Fix:** That attempt was undone.
- **Test:** `MemoryDeadlockTest#anotherRunDoesNotDeadlockACycleWhoseMembersRunInTurn`.
