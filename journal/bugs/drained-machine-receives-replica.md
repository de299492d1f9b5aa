# A drained machine became one of an artifact's two holders

- **Found by:** A model tester.
- **Symptom:** A copy was sent to a machine before its drain, and the result was committed after `drain` had answered `drained`.
- **Cause:** The check of a result counted every live holder.
- **Fix:** A holder on a drained machine counts only if the task ran on that machine, whose drain waits for the task. Otherwise the result
  is saved again. An upload whose holder has been drained is pinned again before its submission.
- **Test:** `DrainRaceTest#copyOnAMachineThatWasDrainedDuringTheSaveDoesNotCount`.
