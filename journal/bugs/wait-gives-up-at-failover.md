# `wait` gave up at a failover without a retry

- **Found by:** A model tester.
- **Symptom:** It reported "no leader answered within 15000 ms" after a failover of 0.3 s, more than 15 s into the request.
- **Cause:** The outage was counted from the first failure, and the initial redirect was one.
- **Fix:** A failure that ends a request which a replica had kept for at least 3 s begins a new outage, up to eight times per call. That
  covers long uploads too.
- **Test:** `RetryPolicyTest#retriesALongRequestThatBeganWithARedirect`.
