# A spared receiver timed out after its sender's restart

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** The run failed, although the same restart in a running run succeeds.
- **Cause:** The receiver had to wait for two executions of the sender within one `timeout`.
- **Fix:** Its `timeout` starts again. The first fix did not spare such a receiver, which narrowed a promise.
- **Test:** `UpstreamRerunTest#sparedReceiverGetsItsWholeTimeoutAgain`
