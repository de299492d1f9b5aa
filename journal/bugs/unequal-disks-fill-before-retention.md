# The smaller of two disks filled before retention deleted anything

- **Found by:** A model tester.
- **Symptom:** With disks of 1 : 5, run 13 waited in `save` at 96% and 22%.
- **Cause:** The target was 40% of the sum, but two copies on different machines can use at most twice the capacity outside the largest machine.
- **Fix:** `DiskUsage` applies that bound, to the disks and to the workers' memory, once every capacity is known.
- **Test:** `DiskUsageTest#countsNoMoreOfOneMachineThanTheOthersCanReplicate`. `#countsTheDiskOfAWorkerThatThisLeaderHasNeverReached` had disks of 1 :
  9, and now has the same total on three machines.
- **Cost:** The limits are lower where one machine has more than half of the capacity.
