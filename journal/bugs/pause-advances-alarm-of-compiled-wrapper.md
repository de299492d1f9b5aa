# The alarm of a compiled wrapper expired after the resume

- **Found by** a model fixer, as what remained of [pause-expires-inherited-alarm](pause-expires-inherited-alarm.md).
- **How it showed:** `alarm(8); execvp(...)` in a pipeline, paused for 3 s, ended its child early, and an empty result was saved.
- **Cause:** Procfs shows no alarm, and only the task's own shell learns that one has ended its child.
- **Fix:** A script counts as a clock reader if it starts, at any depth, a program that imports `alarm` and `exec` or is static, with an argument that names a stopped process. Without the last condition, one call of `git` before a link would rerun it. The worker also keeps a pidfd of each stopped process, and a death by SIGALRM disturbs. That covers a wrapper that no script names, but needs Linux 6.15.
- **Not tried:** Injecting `getitimer` with ptrace would work on older kernels, but a thread in a frozen cgroup cannot execute it.
- **Test:** `DisturbedAttemptIT#pauseChangesNoResultThroughAnAlarmThatExpiresAfterTheResume`, `DisturbanceTest#alarmThatEndsAnyProcessAfterTheThawDisturbs`.
- **Cost:** A descriptor, and two `ioctl` calls a second, for each process that has been stopped for 0.5 s. Before Linux 6.15, a wrapper in a recipe of `make` is still missed.
