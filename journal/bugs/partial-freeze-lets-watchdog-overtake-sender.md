# A watchdog that a pause has not stopped overtakes a frozen sender (open)

- **Found by** a model fixer, as what [extended sleeps](pause-expires-sleep-of-another-task.md) leave. A model reviewer reproduced it.
- **How it shows:** A cooperative watchdog sleeps for 15 s and then sends to the receiver of a job that needs 1 s more. A pause of 16 s stops the job, while the watchdog is away from a safepoint and sleeps on.
  After the resume the receiver gets the watchdog's message first, and the run succeeds with that result. With a preemptive watchdog it gets the job's.
- **Cause:** The watchdog is not stopped during its sleep, so the worker neither extends it nor counts a delay. Nothing accounts for the time by which it runs ahead of frozen tasks.
- **Attempts:** None. It was reproduced too late for a fix to be tested.
- **Left to try:** Counting an attempt as disturbed if it has slept and then sent, over 2 s into a pause. That would also rerun harmless cooperative senders with distant safepoints.
- **Test:** `PartialFreezeIT#cooperativeWatchdogDoesNotOvertakeAFrozenSender`, expected to fail. `#preemptiveWatchdogDoesNotOvertakeAFrozenSender` passes.
