# The loss of one machine isolated a healthy worker

- **Found by** a model tester.
- **How it showed:** Its cut had no backup, and its tasks were moved as if it were cut off.
- **Cause:** All four of its peers were workers of one large machine.
- **Fix:** Peers on distinct machines come first.
- **Test:** `PeerRingTest#peersIncludeASmallMachineBesideALargeOne`
