# A resume left a process stopped for ever

- **Found by:** a model tester.
- **How it showed:** A process that called `exec` from a second thread during a pause stayed in state `T`.
- **Cause:** Two paths sent SIGSTOP without recording it, so the thaw sent no SIGCONT.
- **Fix:** `TrackedProcess` sends every SIGSTOP through methods that record it.
- **Test:** `FreezerTest#thawContinuesProcessThatWasInExecFromAnotherThread`
