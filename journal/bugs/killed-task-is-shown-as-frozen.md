# A task that the watchdog had killed was shown as frozen

- **Found by:** a model tester.
- **How it showed:** A worker stalled, the run was paused, and the worker returned after its fence. Its killed tasks changed from `lost` to
  `frozen` with the stage `exited`, as if their commands had ended.
- **Cause:** The state `lost` was derived only from the worker's registration, and a result is not reported during a pause.
- **Fix:** The acknowledgement says that the attempt is lost, and `FreezeRound` adds such tasks to the report.
- **Test:** `TruthfulFreezeIT#taskThatTheWatchdogHasKilledStaysLostWhenItsWorkerReturns`
