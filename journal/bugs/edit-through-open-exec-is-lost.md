# An edit through an `exec` session that was opened before the save was lost

- **Found by:** a model tester, as a lead.
- **How it showed:** A shell stayed open while its task saved, and a breakpoint then held the result. An edit in that shell was not in the artifact.
- **Cause:** Only the start of a session made the attempt save again.
- **Fix:** So does the end of a session, and so does a session that is open when the epoch differs from that of the save.
- **Test:** `BacktraceAndExecIT#editThroughASessionThatWasOpenedBeforeTheSaveReachesTheArtifact`
- **Cost:** One more save per resume while a session is open. An edit in a running run still races with the task's end.
- **Rejected:** Saving again after any pause of an attempt that has ever had a session. Frequent pauses could prevent its end.
