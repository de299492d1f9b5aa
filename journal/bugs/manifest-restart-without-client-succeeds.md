# A run succeeded under an outdated manifest

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** After the client was interrupted, a restart replaced an input of the manifest, and the run succeeded with the old commands.
- **Cause:** Nothing tied the success of the run to the merge.
- **Fix:** Such a run waits for the merge, and fails with that cause 30 s after its last task. A later merge revives it. Failing at once would show a false failure whenever the generator is slower than the tasks.
- **Test:** `EndOfRunTest#runWithAnUnmergedManifestWaitsAndThenFails`
