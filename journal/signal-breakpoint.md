# Holding a process at its crash

## Problem

A test that crashed left "Segmentation fault" and nothing else. Only a tracer can hold a process before a fatal signal ends it, and a running task has no tracer, so that its own
debuggers and virtual time can attach.

## Options

| Option | Outcome |
| --- | --- |
| Core dumps | Not built. `core_pattern` belongs to the host, and the process would be dead. |
| A preloaded or injected signal handler | Not built. Static programs miss the first, and runtimes that inspect the disposition, as Rust's and the JVM do, behave differently under both. |
| A tracer for every task | Not built. It would slow all tasks and refuse their own tracers. So a crash leaves its stack only in a task that matches a signal breakpoint. |
| A second thread of the worker as the standing tracer | Not built. A stop would have to take each thread from it, and in between the thread would return from an interrupted call. |
| The sandbox's tracer thread keeps the threads after a thaw | Chosen. A stop then needs only the interrupt. |

## One tracer for three jobs

| Conflict | Resolution |
| --- | --- |
| Virtual time traces the caller of each translated call. | For a watched thread the tracer thread translates, and patches a new program at its exec event. Passing the thread back and forth would leave a window just after each exec, where short tests crash. |
| A stop injects calls, which discards a signal that is about to be delivered. | The stop suppresses it. A fault recurs at the same instruction, so one that gdb has repaired does not. Any other signal is sent again at the thaw. |
| LeakSanitizer attaches at exit. | The filter reports the request, which waits until the watch has ended. Without a filter, a failure of the attempt does not count. |
| An ignored signal wakes a traced thread, so that `epoll_wait` fails with `EINTR`. | Such a thread is judged like one that a stop has interrupted. |

The stack is read when the signal is released and not when it is caught, because gdb's start would delay the freeze.

## What went wrong

Running the freezer's tests with the watch enabled showed a stop that never ended: a process that was promised to a debugger was not seized, but was still watched, and so never acted on its SIGSTOP.
Reading the code for the slow fork chain of that run found that an orphan's exit status, which was left to the worker, hid all later events from `waitid`.

## What a review found

A model tester ran 16 programs under `--if false`, and googletest with pauses, as root and as an ordinary user.

| Fault | Fix |
| --- | --- |
| A stack overflow reran forever: a stop injects calls with a buffer on the stack, failed, and disturbed the attempt. | The buffer falls back to a temporary page. |
| A task with its own `strace` reran forever, because a watch installs the filter of virtual time in every attempt. | The rerun of a disturbed attempt is not watched, and its log says so. |
| A task's own gdb failed at `PTRACE_TRACEME`, which no filter reported, and the failure counted. | That request discards the attempt. The caller cannot be released first, since it traps only after the call. |
| With the watch enabled in `ExecBesideStatTest`, a clock stepped by 38 ms: the translation of a main thread's call consumed the event of another thread's exec, whose program stayed unpatched. | That translation patches the program. |
| Eight threads that crashed together hit the breakpoint eight times, and one could end the process before its stack was read. | Hits and stacks count by process and instruction. |

`FreezerTest` with the watch enabled only looked hung: a test waits for the state `T`, and a traced process that has stopped itself shows `t`.

Without namespaces, a watched orphan that has overwritten its `RLIMIT_LOCKS` keeps a freeze partial, because another thread of the worker stops such orphans and cannot seize it. That is a known issue.
Detaching from those orphans first was tried and withdrawn: in its first test a `vfork` parent and its child stayed traced, with the child waiting for the worker in a trapped call.
A first reproduction passed by mistake, because the worker's warm-up stops had disturbed the first attempt, and a rerun is not watched.

## A breakpoint that is set on a running task

Such a task had no filter, so the worker did not see that it refused the task's own tracer. Only a failure was voided, and a program that ignores the refusal kept its changed success.

| Option | Outcome |
| --- | --- |
| Void every result | Alone, it would rerun every running task that a new breakpoint matches. |
| Watch only from the task's next pause on | Not built. The breakpoint would miss the crash of a long test that is already running. |
| A brief stop that installs the filter | Chosen. Any thaw of a watched task now installs it, however short the stop was. |
| Where that fails, as under a task's own filter, do not watch | Not built. No signal breakpoint would work before Linux 5.19. The task is watched, and any result is voided at its exit, since an earlier verdict would kill it before its crash. |

## Cost

Milliseconds inside the task, alternating, on 8 vCPUs of a machine with a load of 100 to 130.

| Task | Not watched | Watched |
| --- | --- | --- |
| 1,000 runs of `true` | 795, 1,488, 985 | 1,841, 1,756, 3,485 |
| 30 small compiles | 1,038, 626, 587 | 1,180, 942, 918 |
| `find -newer` in `/usr` | 1,471, 255, 255 | 328, 6,525, 266; the outlier was not examined |

## A stack without a breakpoint

**This is not built.** A task that never crashes must pay nearly nothing, its behavior and exit status must not change, and `core_pattern` is the host's. No mechanism that was found meets all three.

| Mechanism | What stands in the way |
| --- | --- |
| The watch, for every task | The cost above, and the reruns of tasks with their own tracers. |
| A higher `RLIMIT_CORE` | Even with a limit of one page, the wait status changed from `0xb` to `0x8b`, the shell added "(core dumped)" to its message, and a file `core` appeared in the working directory, where a Ninja edge would publish it. With a piped pattern the worker gets nothing. |
| A preloaded handler | With an empty library in `LD_PRELOAD`, a program built with `-fsanitize=address` exited with 1 before `main`. Static programs miss it. |
| Executing the command again under the watch | It repeats side effects, and misses the intermittent crashes, which need a stack most. |
| A filter that reports `tgkill` | It sees `abort`, but no fault. |
| A perf event on `signal:signal_deliver` that tasks inherit, which samples the registers and the stack | A probe in C got the 32 KiB sample of a segmentation fault without any tracer. But the kernel maps the ring of an inherited event only per CPU, so each fork copies one event for each CPU (below). As `nobody`, with `perf_event_paranoid` 2, the event was refused, and with `exclude_kernel` it gave no sample. |
| The same event for the worker's cgroup | Not tried. A fork would copy nothing, so it is the next step for workers that are root. It needs `CAP_PERFMON`, which the systemd unit does not grant, and the worker would have to follow all `mmap` records and write a core file for gdb. |

| Inherited events | CPU time of `vfork` and `exec`, µs | Of a new thread, µs |
| --- | --- | --- |
| 0 | 623, 629, 633 | 26, 14, 36 |
| 8 | 787, 793, 881 | 182, 177, 190 |
| 32 | 1,092, 1,084, 1,274 | 583, 555, 571 |

These alternated on 8 vCPUs, at a load of about 80. So a stack needs `break --at signal`, with `--if false` if the run should not freeze.
