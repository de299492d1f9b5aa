# A cgroup pause reran a task that traces itself

- **Found by:** a model tester.
- **How it showed:** Each pause of a task under `strace` reran it.
- **Cause:** The registers of a thread with another tracer cannot be read, so most of its calls counted as interrupted.
- **Fix:** Such a thread is judged by its program and its call. Compilers, utilities and shells repeat a short transfer, and no stop changes
  the common calls on local files, pipes and memory.
- **Test:** `CompletedCallIT#cgroupPauseDoesNotRerunATaskThatTracesItself`
- **Limits:** Another traced program still runs again if it is in a socket call, a large write to a pipe, or a call that is not listed, or
  if it sees a FUSE mount. Without the result, `EINTR` or a short count cannot be excluded there.
