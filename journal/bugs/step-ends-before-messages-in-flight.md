# A `step` ended at a `receive` although messages were in flight

- **Found by:** a model tester, as a lead.
- **How it showed:** With 40 messages of 300 kB in flight, a step of a receive loop ended after 13.
- **Cause:** An empty prefetch buffer counted as a blocking `receive`.
- **Fix:** A freeze notice carries the size of the log, and a step ends at a `receive` only once every sender's log has been fetched.
  If nothing arrives for 3 s, as from a worker that does not answer, the step ends anyway.
- **Test:** `BreakpointIT#stepReceivesEveryMessageInFlightBeforeItEndsAtABlockingReceive`
- **Cost:** A step within 200 ms of its sender's freeze waits for that notice.
