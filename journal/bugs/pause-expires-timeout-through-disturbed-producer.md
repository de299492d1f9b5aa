# A pause expired a timeout through a disturbed producer

- **Found by** a model tester.
- **How it showed:** A pause of 4 s reran the producer of a sender, but not the dependency of its receiver. The run succeeded with an empty report.
- **Cause:** The receiver was still pending at the rerun, so nothing extended its timeout.
- **Fix:** That of [restart-expires-timeout-of-rerun-receiver](restart-expires-timeout-of-rerun-receiver.md).
- **Test:** `UpstreamRerunTest#receiverThatStartsLateKeepsItsDistanceToARerunProducer`, with the restart after 7 s.
