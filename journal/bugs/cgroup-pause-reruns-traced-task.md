# A cgroup pause reruns a task that traces itself (open)

- **Found by:** a model tester.
- **How it showed:** Each pause of a task under `strace` reran it.
- **Cause:** The registers of a thread with another tracer cannot be read, so most of its calls count as interrupted. The previous release
  trusted them.
- **Fix:** None has been tried. Without the result, `EINTR` cannot be excluded. The result of the task is right.
- **Test:** `CompletedCallIT#cgroupPauseDoesNotRerunATaskThatTracesItself`, expected to fail
