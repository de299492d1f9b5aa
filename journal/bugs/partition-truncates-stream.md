# A partition between two workers truncates a stream (open)

- **Found by** a model tester.
- **How it shows:** `receive(timeout=10)` expires in a partition of 14 s, and the run succeeds with 3 of 30 rows.
- **Cause:** The timeout runs although no message can be fetched.
- **Tried:** The attempt in lost-sender-expires-receive-timeout. It was not enough, since a connection that loses every packet was still open after 10 s.
- **Left to try:** Let a timeout expire only once each live sender has answered a probe, and pass a missing answer on as `FreezeNotices` does.
- **Test:** `UpstreamRerunTest#receiveOutlastsAPartitionThatHasClosedNoConnection`, expected to fail.
