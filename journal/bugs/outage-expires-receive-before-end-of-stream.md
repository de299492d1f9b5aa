# An outage expired a `receive` before the end of its stream

- **Found by** a model fixer from the code, and reproduced on a local cluster.
- **How it showed:** A sender exited while the coordinator stalled for 8 s. `receive(timeout=5)` raised instead of ending the stream, and the run failed.
- **Cause:** A channel ends with the commit of its sender, whose worker answered every probe meanwhile.
- **Fix:** An attempt whose saved result has been uncommitted for a whole heartbeat interval sends the notice of a frozen sender.
- **Rejected on paper:** Sending it from the exit on. An ordinary save of large outputs would rerun every receiver that may read a clock.
- **Test:** `UpstreamRerunTest#receiveOutlastsTheDelayedCommitOfItsSenderAndThenExpiresOnlyIfThatFailed`
- **Cost:** [short-coordinator-stall-reruns-receiver](short-coordinator-stall-reruns-receiver.md)
- **Not covered:** A timeout that ends in the first 2 s. A save that is slow without a fault counts as the sender's own time.
