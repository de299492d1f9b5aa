# A held receiver expired a timeout behind its output

- **Found by** a model tester. A regression of [partition-truncates-stream](partition-truncates-stream.md).
- **How it showed:** In `monitor => configure -> sender => report`, the worker of `monitor` stalled for 9 s. The run succeeded with an empty report.
- **Cause:** The hold made `configure` end late. Notices pass only through channels, and the leader did not know of the hold.
- **Fix:** A worker reports `awaits_held_sender` with an attempt's activity, and the leader holds the receivers behind its pending dependents.
  The report ignores the leader's own holds, so a cycle cannot sustain one.
- **Test:** `UpstreamRerunTest#receiverBehindTheOutputOfAHeldReceiverIsHeldWithIt`
- **Cost:** A new field, which earlier nodes ignore.
- **Not covered:** The time until the report, about 3 s, counts against the timeout downstream.
