# A restart expired the timeout of a receiver that had started late

- **Found by** a model tester.
- **How it showed:** In `generate -> sender => report <- prepare`, both chains took 12 s and `report` allowed 6 s. After `restart generate`, the run succeeded with an empty report.
- **Cause:** `report` started again at once, because `prepare` was not repeated, and so had to wait for the whole of `generate`.
- **Fix:** `EarlyReceivers` holds a receiver's timeouts until a rerun upstream has regained the lead that it has on an idle cluster.
- **Rejected on paper:** Holding until the sender is assigned misses a sender that is itself the rerun. Holding for all of the repeated time would block
  every poller after each restart. A lag measured from first attempts counts the rerun of a common ancestor twice.
- **Tests:** `UpstreamRerunTest#receiverThatStartsLateKeepsItsDistanceToARerunProducer` and `...Sender`. `#rerunOfACommonAncestorExtendsNoTimeout` bounds it.
- **Cost:** Such a receiver runs again if it may read a clock and waits for over 2 s in that time. After a run's first rerun, the leader traverses its
  graph four times a second while it has an unfinished receiver with dependencies.
- **Not covered:** A rerun that can in turn wait for the receiver. Holding that receiver could deadlock the cycle, or repeat it without end.
