# The death of a sender's worker expires a `receive` (open)

- **Found by** a model tester.
- **How it shows:** The call raises before the fence, and the run fails.
- **Cause:** The timeout runs although the connection is known to be down.
- **Tried and undone:** Letting such a call wait again. The case passed, but a model tester showed a worse bug
  (partition-blocks-receive-and-truncates-output): the longer wait was not counted as a delay, so `timeout 15 generate | sort` lost rows and succeeded.
- **Left to try:** Treat a disconnected sender like a frozen one, which also counts the delay and stops the task's `timeout`.
- **Test:** `WorkerPartitionIT#receiveDoesNotTimeOutWhileItsSenderIsUnreachable`, expected to fail.
