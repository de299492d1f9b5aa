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

Still open, by reading and from that run's slow tests of untagged orphans: without namespaces, a watched orphan that has overwritten its `RLIMIT_LOCKS` probably keeps a freeze partial, because
another thread of the worker stops such orphans and cannot seize it. A task without a filter, which was executing when the breakpoint was set, keeps a success that its own refused tracer has changed.

## Cost

Milliseconds inside the task, alternating, on 8 vCPUs of a machine with a load of 100 to 130.

| Task | Not watched | Watched |
| --- | --- | --- |
| 1,000 runs of `true` | 795, 1,488, 985 | 1,841, 1,756, 3,485 |
| 30 small compiles | 1,038, 626, 587 | 1,180, 942, 918 |
| `find -newer` in `/usr` | 1,471, 255, 255 | 328, 6,525, 266; the outlier was not examined |

That, and the reruns of tasks with their own tracers, is why a crash leaves no stack by default.
