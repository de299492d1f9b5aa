# A restored result skips a breakpoint (open)

- **Found by** a model tester, who calls it arguable.
- **How it shows:** After a success, `break link` and `restart compile`. The object is identical, so `link` gets its result back and the run succeeds without a hit. The artifacts are right.
- **Cause:** Only a cache hit gives way to a breakpoint. A restored or up-to-date task never reaches a location.
- **Not attempted:** Executing such a task breaks another promise: that a stale result returns with its attempt number if all that it read is identical. A conditional breakpoint on `*` would
  rerun every consumer of each restart. `--rerun-consumers` asks for that explicitly.
- **Test:** `EarlyCutoffIT#breakpointOnAStaleConsumerIsHit`, expected to fail.
