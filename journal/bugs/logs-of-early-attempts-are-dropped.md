# Only the logs of the last 21 attempts could be read

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** With `retries: 25`, `logs --attempt 1` answered `not_found`.
- **Cause:** A task kept at most 20 earlier attempts.
- **Fix:** From log format 3 on it keeps all. Cost: a task's state grows with its attempts, as the run's history does with its epochs.
- **Test:** `SupersessionTest#keepsEveryEarlierAttemptForItsLog`
