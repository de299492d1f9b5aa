# A frozen cut was lost before a slow backup

Found by a model tester. A worker died after `frozen`, while its peer was stalled or a long queue was still being copied.

**Cause.** The acknowledgement waited at most 700 ms for the copy, and 300 ms if no peer answered.

**Fix.** No timeout ends the wait. Meanwhile the attempt is missing as `backup_pending`, and its part can be read. The leader lists
such attempts only if no other is missing, so a freeze with unreachable workers still names exactly their tasks. A worker uses four
peers instead of three, so that three unreachable workers cannot hold up a fourth. A first copy no longer waits for a periodic check.

**Test.** `CutBackupIT#frozenCutSurvivesItsWorkerAlthoughThePeerWasSlow`, `ChannelServiceTest#cutIsReportedOnceASilentPeerIsReplaced`.
The latter replaces a test which asserted the timeout.

**Cost.** `frozen`, and so each `step`, waits for the whole queue to be copied, again in every epoch. In a cluster of two machines a
stalled peer delays it until that peer is fenced. A worker that reaches the leader but none of its peers keeps the run partially
frozen, which permits everything but `step`.

## What remains: `cut-has-one-copy-without-a-peer`

If no other machine is connected, or every peer refuses for lack of space, there is nowhere to put a second copy. The only other
answer is to stay `partially_frozen`, in which `step` is refused, so a cluster of one machine or with full disks could not be debugged.
The run therefore becomes `frozen`, and the copy is retried every 2 s. `CutBackupIT#frozenCutSurvivesItsWorkerAlthoughNoPeerHadSpace`
shows the loss, and `#runCanBeSteppedAlthoughNoPeerHasSpaceForItsQueue` what it buys.
