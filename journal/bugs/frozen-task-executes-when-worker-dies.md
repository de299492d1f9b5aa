# A frozen task executed when its worker died

- **Found by:** a model tester.
- **How it showed:** Without namespaces, a process group that ignores SIGHUP wrote heartbeats after a SIGKILL of the worker. The documents
  listed this as an exception.
- **Cause:** The kernel sends SIGCONT to a stopped process group that has become orphaned.
- **Fix:** The tracer holds every thread with `PTRACE_O_EXITKILL`, so the kernel kills it before it releases it. See
  `frozen-task-executes-after-sigcont.md`, whose limits apply.
- **Test:** `OrphanedGroupTest#stoppedTasksDoNotExecuteAfterWorkerIsKilled`
