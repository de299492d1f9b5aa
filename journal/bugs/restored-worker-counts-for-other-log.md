# A restored worker counted as a holder of a log that it lacked

- **Found by** a model tester.
- **How it showed:** A worker's data was backed up while a task ran, and restored after the attempt's end. The log kept one real copy, and `logs` failed once that machine was down.
- **Cause:** The worker archives the prefix from the backup under the ID of the complete log, and the audit compared only IDs. By the code, the same could
  happen to a result, whose ID a cache lookup pins first, and which a restored single replica reuses.
- **Fix:** Before a restarted holder is recorded again, it confirms that its pin has every root digest of the bundle. Otherwise it is removed, and repair
  makes another copy. The confirmation of final outputs asks a restarted holder the same.
- **Test:** `RestoredLogIT`
- **Cost:** One call for each bundle of a restarted worker, beside the commit that it already took. A restarted worker that stops answering before it has
  confirmed a copy gets that copy replaced. Replicating to the holder itself was rejected, because it reads all of its data after every restart.
