# One stalled disk stopped all repair

- **Found by:** a model tester.
- **How it showed:** After 120 s, 9 of 20 artifacts still had one copy.
- **Cause:** A pass waited for every transfer, for up to an hour.
- **Fix:** A pass waits 2 s for a call. Slow targets are chosen last, and a stalled replication is repeated elsewhere.
- **Test:** `StorageMaintenanceTest#aStalledTargetDelaysNoRepairForLong`
