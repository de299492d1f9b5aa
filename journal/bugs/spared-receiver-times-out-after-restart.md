# A spared receiver timed out after its sender's restart

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** The run failed, although the same restart in a running run succeeds.
- **Cause:** The receiver had to wait for two executions of the sender within one `timeout`.
- **Fix:** A receiver with a `timeout` is not spared. Cost: it runs again.
- **Test:** `RestartRaceTest#receiverWithATimeoutIsNotSpared`
