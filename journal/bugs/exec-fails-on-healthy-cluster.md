# `exec` failed on a healthy cluster

- **Found by:** a model tester.
- **How it showed:** 3 of 150 calls on a busy machine exited with 5, "the request may have taken effect".
- **Cause:** A probe that found the leader closed the connection to a follower just after its handshake, and the unsent request then counted
  as started.
- **Fix:** Once the tracker can no longer close the connection, `ClusterConnection` checks that it is open before the request counts as
  started.
- **Test:** `AbortedConnectionTest`
