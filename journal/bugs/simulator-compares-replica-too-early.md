# The simulator compared a replica before it had applied a record

- **Found by** a run of 100,000 seeds, in which seed 21355 failed `REPLICAS_AGREE`. The fault was in the checker.
- **Cause:** A record committed 75 microseconds before the last check. A simulated control thread takes up to 100 microseconds for an action, so the record was still in the replica's queue.
- **Fix:** The check now takes the committed state at the same instant, and queues the comparison on each replica's control thread. Both sides are then at one log index. A replica that was not
  given the record, or does not reach the comparison within 50 ms, still fails. The events before the check are unchanged, and the seed passes.
- **Test:** `RandomScenarioTest#replicasAgreeOnARecordThatCommitsJustBeforeTheLastCheck`.
