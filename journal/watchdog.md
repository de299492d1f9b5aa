# A watchdog in sh

A stalled JVM cannot stop its tasks when its lease ends, so something outside it must. That process has to follow a
deadline that moves every second without forking, and find the processes of a sandbox even without namespaces.

**The deadline.** `sh` has no timed read, and a relative timeout sent through a pipe would be extended by any stall
between computing and sending it. The worker and the script share a timerfd instead. A renewal is one
`timerfd_settime` with an absolute time, and the script sleeps in `dd`.

**Finding processes.** A PID file can name a reused PID and is lost with the disk. A process group does not survive
`setsid`, nor an environment variable `env -i`. An unused resource limit survives all of these and can be searched in
`/proc/*/limits`, so the same tag also serves a new incarnation's clean-up and the attribution of orphans.

**Reporting a kill.** Inferring it from SIGKILL is wrong without namespaces: the script can kill a child first, and the
shell then exits with any code. The script logs the tags before it kills.

**A flaw found by reading.** The timer loop first ran in a background subshell, whose death after a failed `fork` nobody
would have noticed. It now runs in the process that the worker restarts, and the timer repeats every second.

From the deadline to the reported exit of a spinning task: p50 62-88 ms and at most 205 ms, over 20 trials in each of
three sandbox kinds, on a VM with about 1,300 processes and a load average of 150. The script scans all processes, so
the margin between the watchdog's deadline and fencing must allow for that time.
