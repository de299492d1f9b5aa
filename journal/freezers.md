# Stopping a task's processes

A worker may acknowledge a pause only when the kernel confirms that every thread has stopped. The test fleet has ten
workers with 15 tasks each on one core, so 300 processes must each be scheduled once, on the core that the ten JVMs need
for confirming it.

## Method

Ten JVMs (C1 only) with the launcher alone, pinned to one core of a 32-core VM. Each has 15 sandboxes of `sh` plus
Python, of which some spin and the rest wake every 100 ms. A driver asks all ten to stop and waits for the last
confirmation, 40 to 150 times. Other builds kept the VM's load average between 45 and 150, on that core too, so the
figures are pessimistic and differences under about 10% mean nothing.

| Freezer | Spinning tasks | p50 | p90 | Maximum | Supervisor CPU per stop |
| --- | --- | --- | --- | --- | --- |
| signal (7 runs) | 30 of 150 | 37-44 ms | 59-69 ms | 94-142 ms | 25-28 ms |
| signal | 150 of 150 | 95 ms | 188 ms | 362 ms | 39 ms |
| cgroup | 30 of 150 | 30 ms | 56 ms | 92 ms | 12 ms |
| cgroup | 150 of 150 | 74 ms | 134 ms | 207 ms | 15 ms |
| signal, one JVM | 3 of 15 | 5.9 ms | 17 ms | 38 ms | 2.2 ms |

A signal stop of a two-process sandbox takes 20 system calls: 17 reads of open procfs files, two signals and one write
to the watchdog's table. The profile is flat, led by the kernel's `do_task_stat` at 12%.

## What was tried

- **Wrong guess: polling is the cost.** Ending each poll round at the first pending sandbox moved p50 from 56 to 52 ms,
  and was dropped because one slow task then delays the others. Polling only one unstopped process per sandbox, with
  procfs files opened a second after launch, gave the same 52 ms and was kept. The walks that confirm are the cost.
- **The first stop is still slow.** It took 140-180 ms with a 60-cycle warm-up, and takes 92-142 ms with files opened in
  advance and a longer warm-up. Moving the warm-up to the background, so that a busy start-up cannot cut it short, did
  not change it. The supervisors use about 45 ms of CPU in it instead of 26; the cause of the rest is not known.
- **Waiting for each parent to stop** costs a scheduling round per tree level, but signaling parent and child together
  lets `wait4(WUNTRACED)` return the child's stop. `/proc/PID/syscall` shows when a parent waits without that option,
  as `sh` does, and only then is the wait skipped.
- **A chain of fork and exit outran the walk.** Each parent was stopped after its child had forked again, so stopped
  parents piled up until the machine ran out of PIDs. After six walks, the freezer now signals the process group of each
  newly found process, which the kernel makes atomic with `fork`. The test bounds its chain.
- One benchmark run, at a load average of 120, printed nothing within its 100 s limit. It did not recur in about 1,000
  further rounds with a hang detector, nor in 6,000 launches with random stops, thaws and kills. The cause is unknown.

## Signals against cgroups in a cluster

At commit 420675c3, in which the cgroup freezer also raises priorities, the freezers alternated three times with 100 pauses of the
[one-machine commands](../docs/reference/performance.md#one-machine). Times are in milliseconds. In the first round the vCPUs waited
for the host 18% (signals) and 32% (cgroups) as long as they ran, and at most about 3% later.

| Load | Freezer | Freeze, p50 | Freeze, p99 | Slowest confirmation, p50 | Cycle, p50 |
| --- | --- | --- | --- | --- | --- |
| 2 workers with 15 tasks each | signal | 19, 17, 16 | 33, 35, 29 | 3.9, 3.9, 3.8 | |
| | cgroup | 17, 15, 15 | 29, 41, 34 | 3.5, 3.5, 3.5 | |
| 2 workers with 100 tasks each | signal | 25, 23, 21 | 53, 41, 34 | 10.0, 9.1, 8.0 | |
| | cgroup | 20, 16, 16 | 50, 40, 24 | 4.4, 4.2, 4.2 | |
| 32 workers with 3,000 tasks in all | signal | 48, 37, 34 | 85, 68, 190 | 24, 21, 19 | 209, 131, 136 |
| | cgroup | 133, 61, 66 | 325, 174, 173 | 109, 47, 51 | 359, 206, 206 |

With up to 200 tasks on a kernel, cgroups have the lower median. With 3,000 they take nearly twice as long as signals. Their
confirmation seems to grow with the kernel's task count, not the worker's, which suggests the kernel's global cgroup mutex. That guess
was not profiled.

## Backtraces

gdb runs inside the sandbox, so it finds binaries at the task's paths. For an unprivileged worker it first failed with
`ptrace: Operation not permitted`, because it had its own nested user namespace, a sibling of the task's. It now stays
in their parent.
