# The moves away from a partition were used up on one machine

- **Found by** a model fixer from the code, and reproduced in the simulator.
- **How it showed:** A receiver was moved three times among the workers of a machine that could not reach its sender, and then waited for the end of the partition.
- **Cause:** Every move counted toward the limit.
- **Fix:** Moves from different workers of one machine count once. A repeated worker still counts, so the moves end.
- **Test:** `MachinePartitionTest#receiverLeavesAMachineWithManyWorkers`
- **Cost:** Each of those workers can take about 25 s to rule out.
