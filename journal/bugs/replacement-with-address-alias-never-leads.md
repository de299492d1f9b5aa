# `replica replace` accepted another spelling of the address

- **Found by:** A model tester.
- **Symptom:** The replica was `ready` but never campaigned, so two running replicas of three had no leader.
- **Cause:** The leader committed the peer ID from the request, and the replica used the one from its own file.
- **Fix:** A replica reports its peer ID, and `replace` refuses any other address and names the right one.
- **Test:** `RaftReplicaTest#refusesAnAddressOtherThanTheReplacementsOwn`.
