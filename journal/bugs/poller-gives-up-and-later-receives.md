# A poller gives up on a held sender, and later receives from it (open)

- **Found by** a model fixer from the code, and reproduced on a local cluster.
- **How it shows:** A task polls 70 times for a sender whose worker stalls for 8.5 s, records a timeout, and then drains its stream. The run succeeds with that result. No message is lost.
- **Cause:** A message of that sender, or the end of its channel, [confirms the empty polls](other-sender-confirms-abandoned-poll.md).
- **Test:** `UpstreamRerunTest#pollerThatGivesUpInAPartitionRunsAgainAlthoughItLaterDrains`, expected to fail.
