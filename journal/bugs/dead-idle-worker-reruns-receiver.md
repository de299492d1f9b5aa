# The death of an idle worker reran a receiver

- **Found by** a model tester. A regression of [stalled-pool-holder-expires-receive-timeout](stalled-pool-holder-expires-receive-timeout.md), which was never released.
- **How it showed:** A worker without tasks was killed while a sender waited for its pool. The receiver, which read a clock, ran again. The result was right.
- **Cause:** Any silent worker made a wait for a pool count as a delay.
- **Fix:** Only one that has a slot of that pool does.
- **Test:** `UpstreamRerunTest#workerThatNoTaskNeedsHoldsNoReceiverBehindAPool`
