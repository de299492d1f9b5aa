# A restart right after a failure leaked a worker's capacity

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** The run, and later ones, waited for capacity at an idle worker.
- **Cause:** The end of the run dropped its schedule but not its claims. Once the run was running again, the old claim reserved capacity that nothing released.
- **Fix:** A dropped schedule is closed: it has no startable task and reserves nothing.
- **Test:** `RunScheduleTest#scheduleOfAnEndedRunTakesNoCapacityAfterARestartHasRevivedTheRun`
