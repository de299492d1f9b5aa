# A holder that accepted no connection blocked the drain of another machine

- **Found by** a model fixer, from a lead.
- **How it showed:** With two healthy spare machines, `drain` kept waiting for one bundle.
- **Cause:** Repair counted the other holder's copy, so it made only one new copy. It removes the drained holder only once two copies are reachable,
  and a worker with a session is never fenced.
- **Fix:** For a bundle with a drained holder, the copy of a worker that has failed its audit does not count.
- **Test:** `StorageMaintenanceTest#drainMakesAFurtherCopyIfAnotherHolderAcceptsNoConnection`.
