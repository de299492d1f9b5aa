# A short coordinator stall reruns a receiver (open)

- **Found by** a model tester. A regression of [outage-expires-receive-before-end-of-stream](outage-expires-receive-before-end-of-stream.md).
- **How it shows:** A sender exits in a coordinator stall of 6 s. Its receiver, which reads a clock, runs again although its `receive` has no timeout. The result is right.
- **Cause:** An overdue commit is announced like a frozen sender, and every held call counts as a delay.
- **Not undone:** The earlier bug raised a timeout instead of ending the stream, which is worse. No fix has been attempted.
- **Left to try:** A second kind of notice, which counts as a delay only once it has kept a timeout from expiring.
- **Test:** `OverdueCommitIT#receiverWithoutATimeoutRunsOnce`, expected to fail.
