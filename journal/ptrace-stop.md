# Stopping with ptrace alone

## The problem

At 817b4cac a stop sent SIGSTOP, confirmed it with two procfs walks, seized every thread, and walked twice more: 14 reads per process, on the
one thread that supervises all sandboxes. 8,000 idle threads took 1.2 s, and another run's pause waited 1.1 s behind them. The signals were
visible, so every stop also needed a search for processes that notice them. That search was quadratic: the thaw of two tasks with 2,000
processes each took 18 s, and discarded them and a bystander. A thread in uninterruptible sleep kept a whole run partially frozen.

## Options

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| Mechanism | Seize and interrupt. The threads were being seized anyway. | The cgroup freezer needs delegation, was twice as slow as signals with 3,000 tasks (freezers.md), and a frozen thread can execute no injected call. |
| Tracer threads | One per sandbox | A shared one saves context switches, but a seize blocks while its target is inside `execve`. |
| Confirmation | `waitid(P_PID, WNOWAIT)`, blocking | `P_ALL` walks the list of tracees on every call. Polling from 100 threads per core would take the CPU from the tasks that need it to stop. Neither was measured. |
| Timeout of that wait | A monitor thread sends SIGURG | A POSIX timer per thread would not resolve the deadlock below. |
| Finding children | Read the lists at once, and again after the traps | `PTRACE_O_TRACEFORK` misses a fork that has already begun. Waiting for each level costs a scheduling round per level. |
| Priorities | Raised after 1 ms without a trap | Raising them always costs six system calls per thread. |

The old freezer signaled process groups to catch a chain of forks. A seize [nearly always](#a-chain-of-forks-did-outrun-the-seizes) catches up without that, in a test whose C processes do nothing
but fork and exit. Group signals remain only for a lapsed lease, where a starved thread can be in the middle of a fork.

## Decisions at the edges

| Case | Decision |
| --- | --- |
| The task's own debugger, Yama, a process that is not dumpable | The cgroup freezer if there is one, otherwise SIGSTOP, for those threads alone |
| The worker dies | `PTRACE_O_EXITKILL` kills the tracees before the kernel detaches them. |
| The worker stalls | Held threads stay held. The watchdog kills what is unconfirmed. |
| A lapsed lease | The same stop. A blocked call that may wait for a file server keeps the watchdog armed. |
| `backtrace`, gdb in `exec` | One process is handed over in a signal stop, with or without a cgroup. In a frozen cgroup gdb used to hang. |
| Uninterruptible sleep | Counts as stopped after 10 ms, except in a call that can start a process, whose child would execute. |

A seize needs the lock that `execve` holds, and an `execve` waits until the tracer has reaped the other threads of its process. The tracer
can therefore deadlock, and the seize restarts after every signal. The monitor thread reaps those threads instead.

## Wrong guesses

- An `execve` that waits for its file was expected to show the state `D`. On FUSE it shows `S` until it gets a signal, so the check before a
  seize reads the call number.
- With 8,000 threads the supervisor used twice the tracer's CPU time. The cause was the watch of sleeping threads' timers, which read a status
  file for each. It now makes one `getpgid` call.
- `WritebackMonitor` was suspected of the stalls that delayed freezes in the nightly. It syncs only without an intact volatile overlay, and
  those workers had one. It is unchanged.

## What a model tester found

It paused tasks that do nothing but fork, execute, signal, stop or trace each other, about 25 times per second, as root and as an ordinary user. A shared
counter that every thread increments never changed inside a confirmed stop. `StormTest` keeps a short form.

| Fault | Cause | Change | Before | After |
| --- | --- | --- | --- | --- |
| A stop was never confirmed | The mount table of a process is unreadable once its main thread has exited | Read the thread's | 5 hangs in 1,000 stops | 0 in 800 |
| `epoll_wait` failed with `EINTR` | The kernel queued an ignored SIGCHLD for the traced main thread, and woke a thread that was not yet seized | Seize main threads last, and detach them first | 13 in 757 stops | 0 in 555 |
| A child could not attach to its parent, as a leak checker does | The parent was traced while the child ran | Seize children first, and detach them last. Restart a refused `ptrace`. Rerun if a filter has counted a request. | 31 in 478 stops | 5 in 383, without a filter |
| A lapsed lease killed a task whose seize waited for an `execve` | Only the tracer thread could exempt it | The supervisor takes over the state of the stop meanwhile | Killed | Spared |

The order of seizure only narrows these windows, and now exposes a parent that attaches to its child, which is rarer. SIGSTOP had none, because the
worker traced only stopped tasks. What remains is the known issue `running-thread-notices-traced-thread`. Freezing the cgroup first would close it, but only
with a cgroup, and at twice the latency. Interrupting a blocked seize is impossible without machine code, because the kernel restarts it after every handler.

Reading the code showed one way to a false confirmation, which no run hit: a thread that exits during a scan passes its children to a thread that the scan has
already read. Threads that are not held are now read first.

The regression case in which gdb attaches to a task in a frozen cgroup waited until the process had no tracer, which never happens now.
`DebugTest#thawContinuesProcessWhoseDebuggerWasKilled` replaces it for both fallbacks, and also requires that gdb prints a frame and that the task executes nothing meanwhile.

## Figures

One worker as root on eight cores of a machine with a load average of 45 to 125, median of five pauses, one run. The earlier figures are from
another machine. The pause still includes the cut backup.

| Load | Pause at 817b4cac | Pause | Slowest confirmation | Bare SIGSTOP and `waitid` |
| --- | --- | --- | --- | --- |
| 1 task with 8,000 idle threads | 1,205 ms | 315 ms | 208 ms | 35 ms |
| Another run's pause meanwhile | 1,138 ms | 24 ms | | |
| 64 tasks with 64 idle threads | 236 ms | 125 ms | 45 ms | 8 ms |
| 64 tasks with 8 spinning threads | 51 ms | 42 ms | 19 ms | 107 ms |

Two tasks with 2,000 processes each thaw in 0.54 s instead of 18.5 s, and nothing is discarded.

With 8,000 threads the tracer spends a quarter of its time in `ptrace`, mostly waking the threads, and about as much in opening each thread's
`children` file. Counting the processes of the PID namespace could replace those files.

As an ordinary user, at a load average of 65, the 8,000 threads took 365 ms (slowest confirmation 213, bare 39), and the thaw of the 4,000 processes 0.49 s.

### 3,000 tasks

`all-live` with the `flink_cut` traffic, 32 workers as root on an idle 32-core machine, and 150 pauses at intervals of 50 ms. Both sides already
acknowledge without waiting for the cut backup, and neither lets inspections yield to stops. They alternated three times. Times are in milliseconds.

| | Signals | ptrace |
| --- | --- | --- |
| Freeze, p50 and p99 of the first 100 pauses | 186, 105, 167 and 1,670, 2,637, 3,297 | Not recorded |
| Second slowest freeze of 150 | | 146, 2,019, 599 |
| Slowest confirmation, p50 | | 51, 49, 50 |
| The whole benchmark | Did not end within 100 s | 71, 77, 69 s |
| Checks | Not reached | 1, 4 and 1 violations, whose text was not recorded |

Every freeze of over 400 ms was among the first 16. Two smaller runs with as many tasks per worker, of 120 and 500 pauses, passed their checks.
In one of them the tracers used 18% of a worker's CPU time, the supervisor 20%, the inspections 13%, and the task sockets and connections 38%.

### Where the 3,000-task freeze spends its time

The same load on a 32-core machine, with the acknowledgement that waits for no copy. `perf` sampled all cores at 1 kHz during 20 pauses, whose median
was 98 ms; 80 pauses before them, without `perf`, had 106 ms, and the first two took 687 and 734. One run, on a contended host.

| Between the request and the reply | CPU ms per freeze |
| --- | --- |
| Tracer threads in the kernel | 1,350 |
| Tracer threads in Java | 519 |
| The tasks, to reach their traps | 210 |
| Control thread | 148 |
| Supervisor | 161 |
| Channel connections and task sockets | 253 |
| Idle | 454 |

From 20 to 60 ms the tracers have three quarters of all cores, so the machine is busy, at 0.6 ms per task. 355 ms of all samples are in the slow path of a spin lock or at the
release of a write lock. That fits the machine-wide `tasklist_lock`, which every attach takes for writing, but no call graph confirmed it. No other function stands out.

Lengthening the first wait for a trap with the number of concurrent stops was tried, to save the rounds that only raise priorities. It could not be judged:
five of the six runs, on both sides, ended in a pause that was still partial after 2 s. In each, the missing tasks were in their second to fifth attempt,
so the graph was being rerun. The change was dropped, and the comparison has to be repeated once pauses and held calls discard nothing.

## A chain of forks did outrun the seizes

`FreezerTest#stopsChainOfForksWithoutDelays` once found 1,728 stopped processes, where it allows 1,000. A process that is seized inside `fork` still gets its child, which runs. The stop ends only when a seize
precedes that child's own `fork`, and every round that misses leaves one more process held.

| Setting, without namespaces unless stated | Most processes in a stop |
| --- | --- |
| The chain alone, stopped by a group signal | 5 |
| An interpreted JVM, or one or two cores, both modes | At most 40. A slow tracer lets the parents exit. |
| Six JVMs on eight cores, 26,000 stops, both modes | At most 40 |
| One warm JVM without `CAP_SYS_NICE`, on mostly idle cores, up to 9,000 stops | 206, and over 100 in a dozen stops |
| The same, with a SIGSTOP to the group from the 33rd round that finds a new process, both modes | 52 |

The first version counted every round with a new process. It also signaled a job whose job-control shell had yet to stop, which `SlowStopTest` caught. A round now counts only if all known threads had stopped.

The first guess, that load causes it, was wrong: it needs a fast tracer and idle cores. The signal can disturb a task that sees it, which costs less than a freeze without a bound.
