# The thaw continued a job-control shell before its job

- **Found by:** a model tester.
- **How it showed:** bash got status 147 for its foreground command, and 10 of 20 rows were saved.
- **Cause:** A deep process tree made the freezer stop the shell's whole group, and the thaw continued groups before single processes.
- **Fix:** Each process that a group signal can have reached is recorded, and continued by itself, children first. The SIGCONT to the
  groups comes last, and goes only to groups that still have a member in the task. Deleting it would leave the child of a fork in progress
  stopped, and members that another freezer tracks.
- **Test:** `FreezerTest#hidesStopOfProcessGroupsFromJobControlShell`
