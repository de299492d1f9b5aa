# One full machine blocked every save of a worker

- **Found by:** a model tester.
- **How it showed:** All four of its peers were on that machine, and a third machine was empty.
- **Cause:** A save tried only those four.
- **Fix:** After a failed round the worker also tries four random workers that the leader names. Peers on distinct machines would only have moved the limit to five machines.
- **Test:** `BundleSaverTest#triesWorkersThatTheLeaderNamesAfterEveryPeerHasFailed`
