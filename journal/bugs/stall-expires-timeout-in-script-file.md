# A stall of the worker expired a timeout in a script file

- **Found by** a model fixer, as what remained of [worker-stall-truncates-output](worker-stall-truncates-output.md).
- **How it showed:** A script connected to a stalled worker under `timeout 3`, and its truncated result was saved.
- **Cause:** The processes were gone when the stall ended, and only the task's command was searched for timeouts.
- **Fix:** After stalls of over 2 s in total, these disturb too: a connection that was closed during a call or never accepted, a timeout in the script of a remaining shell, and, if system calls are observed, any command that cannot be shown to be free of timeouts. The kernel keeps no trace of an observed call whose process has died, so that case needs the broad rule.
- **The same mistake:** A waiting clock reader got its reply before the inspection, and could send or exit unseen. Calls now wait for the verdict.
- **Test:** `DisturbedAttemptIT#stallChangesNoResultThroughATimeoutInAScriptFile`, `StallTimeoutsTest`, `HeldCallTest#callWaitsForTheVerdictOnAStall`.
- **Cost:** Such a stall reruns observed tasks that use `make` or a program that may read a clock. The end of each attempt costs one more `accept`.
