# A rolling restart filled the disks

- **Found by:** A model tester.
- **Symptom:** Finished runs took 37% of eight disks. After each machine had been drained in turn they took 85%, and all submissions were refused.
- **Cause:** A replaced copy stays pinned while its run exists, and each further drain of a holder copied the bundle to yet another machine.
- **Fix:** Repair prefers a target whose audit lists an intact pin of the bundle, and a removed holder is audited. The target verifies the copy before
  its receipt. Nothing is unpinned, for the reasons in [drain-deletes-finished-run](drain-deletes-finished-run.md). The script now ends at 58% after
  one round and after two.
- **Test:** `RepairPlannerTest#reusesACopyThatAnEarlierRepairHasReplaced`, `#aReplacedCopyOnAFailingTargetBlocksNoRepair`.
- **Cost:** A third copy remains until its run is deleted, and a fourth if both holders were drained at once.
