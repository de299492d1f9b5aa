# A suspended consumer blocked the step of its producer

- **Found by** a model tester, in the fix of step-exceeds-pool-depth.
- **How it showed:** The step was refused because "frozen tasks hold every slot".
- **Cause:** The suspended consumer counted toward the pool.
- **Fix:** It does not if it is downstream, since it cannot continue before the task has ended.
- **Test:** `LateDecisionsTest#suspendedConsumerDoesNotKeepItsProducerFromStepping`
