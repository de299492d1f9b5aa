# A stall of the worker expired a timeout inside a task

**Found by** a model tester. The worker was stopped for 8 s, a task blocked on its log under `timeout 7`, and 5 of 20 rows were saved.

**Cause.** Nothing told the detector of the worker's own stall.

**Fix.** A timer that fires over 1 s late shows a stall, which counts like a stop for the processes that are left. After 2 s, a full log pipe or a timeout in the command disturbs, since the process that timed out is gone. The timeout of `receive` excludes a stall too.

**Test.** `DisturbedAttemptIT#stallOfTheWorkerDisturbsATaskThatWaitsToWriteItsLog`.

**Cost.** A stall reruns clock readers. A worker with tasks wakes five times a second.
