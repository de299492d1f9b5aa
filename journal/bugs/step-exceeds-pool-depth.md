# A step exceeded a pool's depth

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** After a `step` and a resume, two tasks of a pool of depth 1 ran at once.
- **Cause:** The placement of a stepping task checked neither its pool nor `-j`.
- **Fix:** The step is refused while frozen attempts hold every slot. Waiting would never end.
- **Test:** `LateDecisionsTest#stepBeyondAPoolOrTheJobLimitIsRefused`
