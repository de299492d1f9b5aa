# The repeat of a Ninja command was refused for its idempotency key

- **Found by** `RandomReuseFaultsIT`, after an outage of all replicas. The cause is inferred there, and reproduced by the test below.
- **Cause:** The fingerprint of a submission included the toolchains, which depend on the workers that have answered.
- **Fix:** They are left out.
- **Test:** `ToolchainIT#repeatedCommandFindsItsRunAlthoughTheWorkersHaveChanged`
