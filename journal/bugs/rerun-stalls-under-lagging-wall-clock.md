# Timeouts stood still after a rerun, under a leader whose wall clock was behind

- **Found by** the simulator, in 1 of 600 channel cycles.
- **How it showed:** A receiver that starts later than its sender never timed out after that sender had run again.
- **Cause:** A rerun's position is measured in the run's running time, which stands still while the wall clock is before the run's last transition. A leader that starts from a snapshot cannot record that step.
- **Fix:** `RunClock` adds the running time that its rounds measure while the logged one stands still.
- **Wrong first fix:** It kept that sum when a rerun started, so the rerun seemed to have executed for the whole lag, and a timeout expired up to 10 s early in the test. The sum now starts again with each rerun, which can only delay a timeout.
- **Test:** `RunClockTest#rerunAdvancesWhileTheLeadersWallClockIsBehindTheLog`
