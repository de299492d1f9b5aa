# A hold for a pool reran a cycle without end

- **Found by** a model tester. A regression of [restart-behind-pool-expires-receive-timeout](restart-behind-pool-expires-receive-timeout.md), which was never released.
- **How it showed:** A driver that read a clock waited for a reply behind two links in a pool of depth 1, which depended on its request. After one restart it had 17 attempts in 75 s.
- **Cause:** The second link's wait for the pool held the driver. That disturbed it, and its rerun superseded both links, so the hold recurred.
- **Fix:** A rerun on a cycle counts as delayed by its pool only if a silent worker has one of its slots.
- **Test:** `UpstreamRerunTest#rerunThatWaitsForItsPoolDoesNotHoldAReceiverOnItsCycle`
- **Cost:** A rerun on a cycle that waits for its pool can still expire a timeout, like a first attempt that does.
