# A new leader released a held receiver

- **Found by** a model fixer from the code, and reproduced on a local cluster.
- **How it showed:** The worker of a pending sender's dependency was killed, and 1 s later the leader. `receive(5)` raised, and the run failed. Without the failover it succeeded.
- **Cause:** A new leader treated no worker as silent for its first 5 s, to give the workers time to find it. It therefore withdrew the hold.
- **Fix:** A worker counts as silent until it has asked this leader for a lease.
- **Test:** `UpstreamRerunTest#receiverStaysHeldAcrossAFailoverWhileTheWorkerOfAProducerIsDown`
- **Cost:** After each failover, the receivers behind pending senders are held until the workers upstream have reconnected. On a local cluster that did not rerun a receiver that read a clock.
