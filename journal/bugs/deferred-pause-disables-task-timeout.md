# A task that deferred a pause had no timeout

- **Found by** a model tester.
- **How it showed:** A task with `timeout: 8s` needed 20 s. A pause found its fourth attempt `pause_deferred`, and the run succeeded. A hung task would have kept the run partially frozen.
- **Cause:** The attempt's clock ran, but only an attempt of a running or stepping run compared it with the timeout.
- **Fix:** The timeout applies whenever the attempt executes, also [on its way to a safepoint](cooperative-pause-disables-task-timeout.md). The failure takes effect at the resume.
- **Test:** `DisturbedAttemptIT#attemptThatDefersAPauseKeepsItsTimeout`
