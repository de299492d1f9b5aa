# A pause must not change a result

**Problem.** `timeout 15 gen | sort`, paused for 17 s, succeeded with 4 of 50 rows. `gdb -batch -ex run` took the freezer's SIGSTOP for
the end of its program and exited with 0, after a pause of any length. The first release only retried a *failure* after a freeze, five
times per task. That missed every wrong success, failed a correct task at its sixth pause, and hid deterministic failures.

## Hiding the time

Sixteen programs with a timeout of 6 s were stopped for 60 s, once each.

| Mechanism | Passed | Why not |
| --- | --- | --- |
| SIGSTOP alone | 1 | |
| libfaketime | 6 | Misses armed kernel timers, static binaries and Go |
| A new time namespace, entered through ptrace | 11 | `setns` refuses every multithreaded process, and there is no offset for the wall clock |
| CRIU | 12 | Needs root, and dumps the memory at each pause: 2.3 s for 1 GiB |

None is complete, none stops an external peer, and a miss cannot be detected. So the attempt is rerun, and the question becomes which.

## Finding who can have noticed

Rerunning everything would repeat every long link of a paused build. The options for telling programs apart:

| Evidence | Outcome |
| --- | --- |
| seccomp | Sees none of the clock reads, which use the vDSO. |
| The accessed bit of the vDSO page, or a hardware breakpoint in it | Rejected without a trial. Python's `sleep` and every JVM read the clock, so it would separate almost nothing, and a process that times out can exit before anyone looks. |
| The length of the sleep in progress: a long one is "only sleeping", a short one polls a deadline | Rejected. It is wrong both ways: `t = time(); sleep(4); check(t)` and a plain loop of `sleep(0.1)`. |
| `/proc/PID/task/TID/syscall` | Used. A stopped thread still shows the interrupted call, under both freezers. After a second stop it shows `restart_syscall`, so the call is told from its arguments. |
| `timers`, `fdinfo`, signal masks | Used. `timers` has no expiry, and an `alarm` is invisible, so `timeout`'s deadline comes from its command line and an alarm from a handler or an import. |
| The imports of a dynamic executable, and the text of a script | Used. They separate a Python deadline loop from a Python sleep loop, which look the same to the kernel. A false match costs one rerun. |
| A table of programs | Used for compilers and utilities, which import clock functions for statistics and temporary names. |

A sleep is a timeout too if something races it (`work & sleep 6; kill $!`), although every program involved is harmless by itself. So a
sleep counts as a timer whenever another thread of the task is not merely blocked.

A process inside a call of the task API is trusted without proof, because otherwise every collector written in C or Java would run
again. A script that visibly reads a clock is not.

## The tolerance

Only zero is strictly sound, but then a thousand short pauses would keep any clock-reading task from finishing. Tasks run under
`SCHED_IDLE`. The longest gap that such a spinning process saw in 12 s, on a core shared with ordinary busy processes:

| Busy processes | 1 | 2 | 4 |
| --- | --- | --- | --- |
| Longest gap | 1.66 s | 3.55 s | 6.77 s |

One competing process already delays a task by nearly 2 s, so that is the tolerance for one stop. It protects successes only. A failure
is rerun after 0.5 s of stops, since that costs little and a run must not fail because it was paused.

## Adding delays up

The rules above were revised after model testers had broken them. A process in a call of the task API is no longer trusted, held calls and
stalls of the worker count as delays, and a disturbed attempt is killed at the resume. Two limits were chosen by reasoning, not measured:

- **Only delays of over 1 s add up for a clock reader.** A task with channels cannot defer a pause, so with every stop counted, such a task
  that reads a clock would never finish under scripted pauses. The benchmarks' and the fault tests' programs are such tasks.
- **A disturbed attempt goes on while safepoint breakpoints are set.** Killing it, and having its successor skip the released hits, was
  rejected: its receivers start again too and repeat their own hits, each of which disturbs the sender again.

Short stops were later made to [add up for the scripts of tasks without channels](bugs/subsecond-pauses-miss-deadline.md).

## Hiding the signals

Stopping parents first and continuing children first hides a stop from `waitpid(WUNTRACED)`, and so from job-control shells. It cannot
hide it from a tracer, or from the `CLD_STOPPED` in a pending SIGCHLD, on which `script` stops itself for good. Sending the parent a plain
SIGCHLD first would displace that one, since standard signals do not queue. It was rejected because it would equally displace the
`CLD_EXITED` of a child that exits at that moment.

**A wrong guess.** A pending, blocked SIGCHLD first counted as a watcher. A freezer test then hung: `posix_spawn` blocks all signals, so
the spawning process had been killed at the thaw. A watcher now needs a handler, a signalfd or `sigtimedwait`.

## Cost

Nothing is read between the request and the acknowledgement. Watchers are inspected shortly after each confirmed stop, and clocks and timers
once per 0.5 s of stopped time, on two threads of their own. A thaw that comes earlier waits for the inspection, since a tracer reacts
within milliseconds and leaves no evidence.

At first every stop got a full inspection. With 150 Python tasks on two cores and three pauses a second, that took 30 to 44% of a core,
and the median freeze went from 91 to 167 ms. Classifications and script searches are now cached, and the states, handlers and system
calls that the signal freezer has at hand rule out watchers in most stops. With native tasks, [the freeze](freeze-under-load.md) is back at its old median. Python tasks were last at about 120 ms, before that shortcut.

**Two wrong rules.** Stopped time was added up per thread, so a loop of 1.4 s waits counted as one long timer and was rerun after a few
dozen pauses. It is now added up per wait. And a shell that stops at the end of `wait4` still shows that call, which made a sleep
beside its loop look as if nothing raced it. A wait for a child now counts as blocked only while there is a child.
