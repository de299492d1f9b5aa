# The death of a sender's worker expired a `receive`

- **Found by** a model tester.
- **How it showed:** It raised before the fence, and failed the run.
- **Cause:** The timeout ran although the connection was known to be down.
- **Fix:** Such a call waits again. Timeouts of under 1 s are left alone, since they pace tasks that have other work.
- **Test:** `WorkerPartitionIT#receiveDoesNotTimeOutWhileItsSenderIsUnreachable`
