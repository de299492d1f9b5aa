# One read-only disk failed a run although healthy workers were idle

- **Found by** a model tester.
- **How it showed:** All 11 attempts of a task went to the 11 workers of one machine. With fewer workers, it took healthy ones that were busy for a few minutes.
- **Cause:** The scheduler avoided only the worker that had failed, and only for a minute.
- **Fix:** `FailingMachines` avoids the whole machine, twice as long after each further failure, until an attempt succeeds there. Eleven attempts on one machine now span over two hours.
- **Cost:** One such failure idles the other workers of its machine for a minute, unless a task can run nowhere else.
- **Test:** `WorkerPoolTest#avoidsAllWorkersOfAFailingMachineForLongerEachTime`
