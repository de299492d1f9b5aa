# A partition between two workers truncated a stream

- **Found by** a model tester, together with lost-sender-expires-receive-timeout.
- **How it showed:** `receive(timeout=10)` expired in a partition of 14 s, and the run succeeded with 3 of 30 rows. After the death of the
  sender's worker, it raised before the fence and failed the run.
- **Cause:** The timeout ran although the worker knew that it could not fetch messages.
- **Fix:** Such a call waits again. Timeouts of under 1 s are left alone, since they pace tasks that have other work.
- **Test:** `WorkerPartitionIT#receiveDoesNotTimeOutWhileItsSenderIsUnreachable`

## What remains: `undetected-partition-expires-receive-timeout`

A connection that loses every packet stays open for some seconds, and other timeouts do not wait at all. Left to try: let a timeout expire only once
each live sender has answered a probe, and pass a missing answer on as `FreezeNotices` does.
`UpstreamRerunTest#receiveOutlastsAPartitionThatHasClosedNoConnection` is expected to fail.
