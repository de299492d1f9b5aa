# A drain reran a receiver on another machine

- **Found by:** A model tester.
- **Symptom:** A sender fitted only on an idle machine that was drained for 8 s, and the scheduler restarted its waiting receiver.
- **Cause:** `DeadlockResolver` counted only workers that accept work.
- **Fix:** A task that fits on any unfenced worker is not deadlocked.
- **Test:** `DrainRaceTest#receiverIsNotRestartedForASenderThatFitsOnADrainedMachine`.
- **Cost:** Such a run waits until the drain is undone or the machine is turned off.
