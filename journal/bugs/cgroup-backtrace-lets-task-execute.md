# `backtrace` let a task in a frozen cgroup execute

- **Found by:** a model tester.
- **How it showed:** On a busy CPU the task wrote heartbeats during a backtrace, and the run stayed `frozen`.
- **Cause:** The process left the frozen cgroup with SIGSTOP pending. gdb could attach first, and then discarded that signal.
- **Fix:** `CgroupFreezer.permitTracing` waits until every thread is in state `T`. After 10 s it lists the process without stacks.
- **Test:** `DebugTest#debuggerMayAttachOnlyOnceEveryThreadHasActedOnItsStop`
