# An `exec` edit after the save was not in the artifact

- **Found by:** a model tester, as a lead.
- **How it showed:** A task was paused while it saved, and then held by a new `after` breakpoint. An edit of its output there was lost.
- **Cause:** The breakpoint held a result that had been saved already.
- **Fix:** An attempt saves again before it reports its result if `exec` has started a command since the save began.
- **Test:** `BacktraceAndExecIT#editAtABreakpointThatWasSetAfterTheSaveReachesTheArtifact`
