# A partition between two workers truncated a stream

- **Found by** a model tester.
- **How it showed:** `receive(timeout=10)` expired in a partition of 14 s, and the run succeeded with 3 of 30 rows.
- **Cause:** The timeout ran although no message could be fetched. A connection that loses every packet stays open for 10 s.
- **Fix:** A timeout is reported only after contact with each sender's worker. A worker that stays silent counts like a frozen sender, so the
  timeouts stand still, the notice passes through relays, and the held call counts as a delay.
- **Failed attempts:**
  - [Waiting again](partition-blocks-receive-and-truncates-output.md) without counting the delay.
  - Holding every `receive(timeout=0)`. A poller then stopped sending, and `F1PartialFreezeIT` built no queue. Only an attempt's first timeout
    waits now. A later poll returns, and the attempt is lost if nothing arrives afterwards. The wait of its successor keeps that from repeating.
- **Rejected on paper:** Counting only the answers to probes. They wait behind messages, so a slow link would rerun its receiver without end.
- **Tests:** `UpstreamRerunTest#receiveOutlastsAPartitionThatHasClosedNoConnection` and `#pollerThatGivesUpInAPartitionRunsAgainOnce`, `UnreachableSenderTest`.
  `ReceiveWindowTest#unreachableSendersDoNotStarveOthers` relied on a timeout in a partition, and now makes the same checks on a waiting call.
- **Cost:** Up to four probes a second between two workers while a receiver waits, and up to ten, each with a round trip in the call, while short timeouts
  expire. A receiver that may read a clock runs again after a partition or a stall of its sender's worker of about 3.5 s.
- **Not covered:** Behind a relay, and in a loop of zero timeouts, a receiver can give up in the 1.5 s before the silence is detected.
