# A plan with sources but no upload hung its run

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** The task held its slot and waited for its inputs without end.
- **Cause:** Nothing compared the plan with the `sources` parameter.
- **Fix:** `POST /v1/runs` refuses a plan in which a task has sources if no upload is named.
- **Test:** `RunRoutesTest#planWithSourcesNeedsAnUpload`.
