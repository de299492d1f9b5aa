# A drain waited forever for a suspended attempt

- **Found by** a model tester, at 5adff8b7.
- **How it showed:** The attempt waited for its restarted producer, which only the drained machine could run.
- **Cause:** A suspension expired only for an attempt that held memory or a slot.
- **Fix:** It also expires on a drained machine, once its ancestors cannot start.
- **Test:** `DrainRaceTest#suspendedAttemptLeavesADrainedMachineThatAloneCanRunItsProducer`
