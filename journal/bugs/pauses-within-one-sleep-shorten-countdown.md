# Only the last pause within each sleep counted

- **Found by** a model tester.
- **How it showed:** Back-to-back pauses of 0.7 s took over 4 s from five sleeps of 1 s, and the result of the timeout was kept.
- **Cause:** `AdvancedTimers` took every polling sleep for a new one, and dropped the time of the previous entry unless that had expired.
- **Fix:** A polling sleep continues its entry until its expiry. Each stop still counts at most the remainder of the sleep.
- **Test:** `AdvancedTimersTest#stopsWithinOnePollingSleepAddUp`
