# Every rerun was listed as caused by a pause

- **Found by:** A model tester.
- **Symptom:** `status` listed a rerun for hard links, or for an interrupted observation, under "a pause could have changed the result".
- **Cause:** The heading, and the note of the web page, dated from when only stops disturbed attempts.
- **Fix:** Both name no cause. Each row has its own.
- **Test:** `ActionCacheIT#commandThatTheObservationInterruptsRunsAgainWithoutIt`.
