# `force-start` could not reach a replacement from an older `client.json`

- **Found by:** A model tester.
- **Symptom:** It failed with "no configured endpoint answers", and the cluster stayed without a leader.
- **Cause:** Only the named replica served the request.
- **Fix:** Any replica checks the token and forwards the request to the named one.
- **Test:** `ReplicaIT#forcedStartAcceptsOnlyTheCurrentAdmin`, whose second configuration lacks the waiting replica.
