# A coordinator outage reruns the tasks of a starved worker (open)

- **Found by** `RandomFaultsIT`, which failed once while other programs held the load above 90 on 32 cores. [Earlier experiments](../watchdog.md#starved-tasks) had shown the same.
- **How it shows:** An election took 4 s, the leases of 5 s lapsed, and tasks that had not stopped in time were killed. The checker reported 159 violations. The 20 that it printed are such reruns.
- **Cause:** A worker cannot tell an outage from a partition, in which its tasks get successors. If it has not stopped them by the watchdog's deadline, the watchdog kills them.
- **Narrowed:** A sandbox whose stop is pending in the kernel is exempt, but the worker must reach it in time.
- **Not attempted:** A watchdog that stops tasks instead. The script can neither examine interrupted calls nor hold a stop against SIGCONT, so the attempts would still have to run again.
- **Test:** `FailoverIT#outageRerunsNothingOnAStarvedWorker`, expected to fail.
