# A holder that accepted no connection prevented a rebuild

- **Found by:** a model tester.
- **How it showed:** The consumer waited on `inputs` without end.
- **Cause:** A control session counted as a readable copy.
- **Fix:** Failed fetches, replications and confirmations request an audit, and a worker that fails it is unreachable for repair. If all fail, the leader concludes nothing. A holder that only other workers cannot reach still counts.
- **Test:** `StorageMaintenanceTest#rebuildsAnOutputWhoseLastHolderHasASessionButAcceptsNoConnection`
