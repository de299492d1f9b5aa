# A debugger ran a task that stayed frozen

- **Found by:** a model tester.
- **How it showed:** gdb under `exec` continued a frozen task and detached. The task had written rows, and the run was still `frozen`.
- **Cause:** The worker looked for a tracer or a running thread once a second, and missed whatever lay between two checks.
- **Fix:** It records the state and context switch counts of each thread that it leaves to a user's debugger, and compares them at each
  check and before it takes the thread back. Any change is reported as `continued_externally`.
- **Test:** `FreezerTest#reportsProcessThatADebuggerHasContinuedBetweenTwoVerifications` and
  `#backtraceBesideAnUnusedPermissionIsNotTakenForExecution`
- **Cost:** An attachment schedules the thread too, so a debugger that only reads is now always reported, as the guide says.
- **Failed attempt:** The counts alone miss a thread that has kept its CPU since it was continued.
