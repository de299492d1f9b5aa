# A poller gives up on a held sender, and later receives from it (open)

- **Found by** a model fixer from the code, and reproduced on a local cluster.
- **How it shows:** A task polls 70 times for a sender whose worker stalls for 8.5 s, records a timeout, and then drains its stream. The run succeeds with that result. No message is lost.
- **Cause:** A message of that sender, or the end of its channel, [confirms the empty polls](other-sender-confirms-abandoned-poll.md).
- **Failed attempt:** Never confirming them. The case then passed, and so did one run each of `F1PartialFreezeIT` and `RandomFaultsIT`. But a coordinator stall of 5 s reran a poller
  that read no clock and never gave up, which PRG-5 rules out. Every hold of over 1 s would rerun every poller, and each such attempt counts toward the limit of lost attempts.
  The worker sees the same calls from a poller that has given up as from one that works between its polls and then drains its stream.
- **Also failed:** [Making every poll wait](partition-truncates-stream.md).
- **Test:** `UpstreamRerunTest#pollerThatGivesUpInAPartitionRunsAgainAlthoughItLaterDrains`, expected to fail.
