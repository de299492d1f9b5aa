# The death of a sender's worker expired a `receive`

- **Found by** a model tester.
- **How it showed:** The call raised before the fence, and the run failed.
- **Cause:** The timeout ran although the connection was known to be down.
- **Tried and undone:** Letting such a call wait again. The case passed, but a model tester showed a worse bug
  (partition-blocks-receive-and-truncates-output): the longer wait was not counted as a delay, so `timeout 15 generate | sort` lost rows and succeeded.
- **Fix:** That of [partition-truncates-stream](partition-truncates-stream.md). If the dead worker runs a producer of a pending sender, the leader holds the receiver.
- **Test:** `WorkerPartitionIT#receiveDoesNotTimeOutWhileItsSenderIsUnreachable`
