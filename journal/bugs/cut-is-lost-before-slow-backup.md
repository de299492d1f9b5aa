# A frozen cut is lost before a slow backup

- **Found by** a model tester. A worker dies after `frozen`, while its peer is stalled or full, or a long queue is still being copied.
- **Cause:** The acknowledgement waits at most 700 ms for the copy.
- **Tried and undone:** Waiting without a timeout. A model tester then measured these freeze times, against about 0.7 s before:

  | Situation | Time until `frozen` |
  | --- | --- |
  | 50,000 messages of 200 bytes, and one idle peer at 2 Mbit/s (slow-peer-delays-freeze) | 39 s |
  | No queue, and one idle peer with a stalled disk (stalled-peer-delays-freeze) | 5 s |
  | 50,000 messages of 8 KiB at 1 Gbit/s, in the pause and in every step (queue-delays-every-step) | 3.7 s |
  | A worker that reaches the leader but no peer (partition-blocks-freeze-and-step) | Not within 60 s |

  Hedged uploads and copies that outlast an epoch would shorten some of these, but 400 MB cannot cross that link in a second. A freeze
  within about a second is the stronger promise, and an incomplete cut says that it is incomplete.
- **Fix:** The acknowledgement carries the copy, and the status says when a larger one has followed: see
  [freeze-without-waiting-for-copies](../freeze-without-waiting-for-copies.md).
- **Tests:** `CutBackupIT#frozenCutSurvivesItsWorkerAlthoughThePeerWasSlow` and `#queueForWhichNoPeerHasSpaceIsReportedAndItsCountersSurvive`.
