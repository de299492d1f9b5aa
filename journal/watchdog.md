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

## Starting the script

The script was the last user of `posix_spawn`, which needed its own code for descriptors, signals and string arrays. It now starts through
`SpawnOperation`, like a sandbox, and has its tag before it executes. Three things differ from a sandbox's setup:

- It registers its copy of the JVM's descriptors but does not wait for other copies. It executes only system programs, and a stalled sandbox
  child must delay neither the restart nor the supervisor thread, on which the restart runs.
- One `SpawnOperation` holds the script's six descriptors for the worker's lifetime. A new one per restart would need eight free descriptors,
  and `posix_spawn` needed two. Now the pidfd of the dead script suffices.
- It leaves the setup's process group, so the clean-up after a failed start also kills each program by PID.

**Wrong guess:** `posix_spawn` let a restart cause `Text file busy` in a task. By reading, it could not: the restart blocks the supervisor
thread until the child has closed its copy, and only that thread opens a task's gate. The protection no longer depends on that.

Creating a watchdog and starting its script took a p50 of 1.1, 1.3 and 1.3 ms before and 1.4, 1.9 and 1.6 ms after, in alternating runs of 60.

## A dying worker continued its stopped tasks

`WatchdogTest` failed to delete its directory in 2 of 576 runs, once with `posix_spawn`. A task's process group is in the worker's session,
so the worker's death orphans it, and the kernel sends SIGHUP and SIGCONT to an orphaned group that has a stopped member. After a SIGKILL
of the worker, a stopped loop with `trap '' HUP` and `sleep 0.002` made 7 to 16 further iterations in each of 48 trials without namespaces.
With namespaces it made 1 to 6 in 7 of 48 trials, and none in the others. That contradicted P1 for such tasks under the signal freezer.

These options were rejected by reasoning from `kernel/exit.c`, not measured.

- A session per task creates an autogroup, in which `SCHED_IDLE` no longer yields to the worker.
- A subreaper that outlives the worker must be its ancestor, so it depends on how the JVM is started.
- An anchor: a member of the task's group whose parent, such as PID 1, is in another group and survives the worker. It costs an exec of
  about 1 ms, and two without namespaces. The task can kill it with `kill 0`, and leaves its group with `exec timeout`. It would have
  kept the shell stopped, though, which lets a watchdog that kills children first cover the other groups without namespaces.
- `F_SETSIG` with SIGKILL and `F_SETOWN` with the group, on a descriptor in the JVM's table. `do_exit` closes descriptors before it reparents
  children, but per thread: children leave the process once all threads have begun to exit, and the table is closed when the last one
  releases it, possibly after freeing the address space.

Chosen: that signal, on descriptors that belong to the children's parent thread alone (`CLOSE_RANGE_UNSHARE`). The group cannot become
orphaned before this thread's `exit_notify`, and by then SIGKILL is pending for every member. The descriptors are sockets, because pipes
would count against `pipe-user-pages-soft` and shrink those of the tasks. A second pair covers the group that the shell may come to lead.
The price is a JVM thread that must not touch the JVM's descriptors. The first version did, by loading `Signal` from an open jar, and no
worker without namespaces could start. Only the integration tests showed it, because the unit tests load classes from directories.

Trials out of 40 in which a stopped loop with `trap '' HUP` made an iteration after a SIGKILL of the worker, at normal priority:

| The loop runs | Namespaces, before | Sockets only | And `PR_SET_PDEATHSIG` for PID 1 | No namespaces, before | After |
| --- | --- | --- | --- | --- | --- |
| In the shell | 5 | 0 | 0 | 40 | 0 |
| Under `exec timeout` | 5 | 0 | 0 | 40 | 0 |
| Under `timeout`, a child of the shell | 0 | 0 | 0 | 40 | 39 |
| As a job of `bash` with `set -m` | 0 | 0 | 0 | 40 | 39 |
| Under `timeout` in `setsid sh`, a child of the shell | 0 | 0 | 0 | 3 | 3 |
| Under `timeout` in `exec setsid sh` | 0 | 32 | 12 | 4 | 40 |

**The last row got worse.** The second pair also kills a shell that has become a session leader, whose exit orphans the other groups of
that session. A signal cannot be made to depend on the session, and `exec timeout` is the more common command. Covering every group would
take a socket pair per group at each stop, closed children first, and the kernel promises no order for that.

That row was later fixed for namespaces. A stopped shell cannot change its session, so after each stop the worker asks for it, and the parent
thread disarms the second pair of a session leader. The loop then ran in 0 of 80 trials, against 2 of 80 before on the same, less loaded
machine.

The worker's own kill had the same flaw for that last command, because it killed the shell first: the loop ran in 2 of 100 trials with
namespaces and 43 without. It now kills only PID 1, or else the groups children first.

`OrphanedGroupTest` stops the watchdog and holds PID 1's pipe open, so its test of a worker's death failed in 12 of 12 runs in each mode
before. Its test of a kill failed in 11 and 12. The class passed 60 of 60 runs afterwards, 30 of them beside 16 CPU burners on eight cores.

Costs with namespaces, in alternating runs on eight shared cores at a load average of 40 to 110, with the worker's main JVM options:

| | Before | After |
| --- | --- | --- |
| JVM CPU per launch of `true`, ms | 0.81, 0.87, 1.05 | 1.44, 1.28, 1.37 |
| Child CPU per launch, ms | 2.33, 2.54, 2.85 | 2.75, 2.46, 2.65 |
| Stop of 4 sandboxes, p50, ms | 3.41, 3.47, 3.47 | 3.48, 3.50, 3.46 |
| Stop of 200 sandboxes, p50, ms | 22.1, 24.3, 20.9 | 22.7, 24.9, 19.5 |
| The same with both JVMs running and taking turns, p50, ms | 21.4, 22.8, 23.1, 20.7 | 21.1, 22.1, 23.0, 20.6 |
| The same, p99, ms | 28.7, 32.9, 28.5, 27.5 | 29.6, 30.2, 29.6, 29.3 |
| Young collection with 200 sandboxes, ms | 0.08, 0.10, 0.12 | 0.22, 0.31, 0.24 |
| Resident memory with 200 sandboxes, MB | 73, 74, 73 | 92, 89, 92 |

An earlier series without those options had the stop of 200 sandboxes slower by 0.6, 1.5 and 0.6 ms. Taking turns every 60 ms, which
exposes both versions to the same load, did not confirm that.

Whole clusters were then compared on a 32-vCPU machine, before and after this change and the leases on inputs, with the commands of the
[performance page](../docs/reference/performance.md) (500 pauses) and of the [Ninja guide](ninja-latency.md#clean-builds-before-reads-were-observed). The host was
contended in the second and third pair, in which each run's vCPUs waited for 700 to 2,100 s. The first pair waited for less than 40 s.

| | Before | After |
| --- | --- | --- |
| Freeze of 3,000 tasks on 32 workers, p50, ms | 31, 32, 39 | 28, 66, 36 |
| The same, p99, ms | 43, 140, 67 | 41, 181, 63 |
| Peak memory of a worker, MiB | 152, 150, 151 | 157, 159, 153 |
| OpenBLAS, ratio to `ninja` | 1.23, 1.47, 1.36 | 1.23, 1.16, 1.15 |
| zstd, ratio to `ninja` | 1.04, 1.03, 0.96 | 1.08, 1.06, 1.05 |

## Starved tasks

A lease lapse on saturated cores once killed 170 attempts, although a coordinator outage is promised to rerun nothing. To reproduce it,
two workers and CPU burners shared four cores and one session, and the only coordinator was stopped for 17 s. Each cell is one run.

| Worker | Burners | Tasks | Killed before | Killed now |
| --- | --- | --- | --- | --- |
| Root, signal freezer | 16 | 200 shell loops that sleep | 0 | |
| No `CAP_SYS_NICE`, signal freezer | 16 | The same | 43 | 0 |
| Root, cgroup freezer | 16 | The same | 74 | 0 |
| Root, signal freezer | 64 | 400 loops of `/bin/true` | 37 | 0 |
| No `CAP_SYS_NICE`, signal freezer | 64 | 1,600 times `true`, 400 at once | 127 | 25, 91, 0 |

Only a privileged signal freezer raises a stopping task's priority, and even that does not help a task that waits for a kernel lock
held by another starved one. In the last row the supervisor itself has about 6% of a core, and needed over 1.5 s for 200 sandboxes. The
last two of its runs had extra logging. Whether the original 170 had one of these causes is not known.

**A pending stop is enough for fencing, but "SIGSTOP was sent" is not.** The kernel handles a pending signal or freeze before any
return to user mode. The freezer's ordinary signals leave three gaps, though. Children are not signaled until their parent has stopped.
A signal to a process interrupts one thread, and the others run until that one gets a CPU. A fork in progress creates a child without
the signal, unless it was sent to the process group. The exemption therefore signals every thread, then every group, in two identical
walks. It is not used for pauses, because a parent in `wait4(WUNTRACED)` scans its children again on waking, before it acts on its own
signal. Such a parent's sandbox is not exempted: a rerun is better than a shell that goes on to its next command. For a runnable or
threaded parent, whose system call is not known, a child in another process group is taken as the sign of job control.

**Wrong guess: starved tasks are runnable.** The first version exempted no sandbox with a thread in state D, and failed its own test.
In the fourth row, 123 of 142 slow stops were such waits, for the locks of mapped files. Ignoring D altogether would weaken fencing:
SIGKILL cancels an unsent NFS request, whereas a stop lets it take effect when the partition heals. `wchan` tells the two apart but can
block, so D prevents the exemption only where a remote file system is mounted.

**Starvation is not confined to its cores.** Starved `SCHED_IDLE` tasks hold machine-wide kernel locks. These runs stalled sandboxes on
other cores for up to 36 s.

## No fork, exec or exit before a kill

At a load of 280, four superseded attempts each wrote one heartbeat after their replacements had started, 9 s after the watchdog's deadline and 5 s after the worker's own kill. All four were starved at their start.
The run's logs are gone, so its cause is inferred. Both kills depended on steps that need the locks of mapped files such as `libc.so`, and the section above measured waits of many seconds for those.

- The script learned of the deadline from the **exit** of `dd`, and then **forked and executed** `grep` and `xargs`. Reading `status` instead of `stat` had removed only one of its waits.
- The worker signalled only PID 1, whose **exit** kills the namespace after it has unmapped its files. Without namespaces it signalled only the shell, and the rest after that had been reaped.

Holding such a lock on purpose would stall the whole machine, so `WatchdogTest` blocks the steps instead. With PID 1 or the shell held at the start of its exit by `PTRACE_O_TRACEEXIT`, a heartbeat loop survived the worker's kill for the
test's whole 60 s, in both modes. With a stack limit that fails every exec, the script killed nothing and exited, and only a restart by a live worker saved the deadline.

The worker now signals every process group itself. In the script, one long-lived `dd` turns expiries into lines on a pipe, and builtins walk the trees below the worker's children. `dash` reads one byte per system call, which would take about a second
for the limits of every process of a machine. It does that only if the worker is dead and the usual scan has not ended the script.

Milliseconds until all sandboxes of two processes had exited, with namespaces, 2,400 processes on the machine and a load of 135, five trials each:

| Sandboxes | Deadline, before | After | Worker's kill, before | After |
| --- | --- | --- | --- | --- |
| 1 | 19 to 26 | 2 to 7 | 0 to 1 | 1 to 5 |
| 16 | 27 to 36 | 19 to 20 | 3 to 6 | 6 to 12 |
| 200 | 64 to 87 | 132 to 165 | 23 to 31 | 36 to 48 |

**A bug that only this measurement showed:** the first trial with 16 and 200 sandboxes took 1 s longer, and is left out above. GNU `dd` ends a record of `conv=unblock` when it reads the next byte, so with `cbs=8` the line of the first expiry came with the second.
All tests had passed, because the timer repeats. Records now have 7 bytes, and a test checks the first expiry.

Rejected: a list of process groups in the table, which would miss the groups that a task creates and could name a reused PID.
