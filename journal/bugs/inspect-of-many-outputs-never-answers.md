# `inspect` of a task with 190,000 inputs never answered

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** Exit code 5 after 75 s on a healthy cluster.
- **Cause:** Each path scanned its producer's whole list of outputs.
- **Fix:** It uses `ArtifactIndex`.
- **Test:** `InspectorTest#describesEachOfTheMostOutputsThatATaskMayHave`
