# Confirming a stop that is only pending

A thread acts on SIGSTOP when it returns to user mode. A page fault that waited for the disk was the most frequent uninterruptible state
in [slow stops](freeze-under-load.md), although such a thread can execute nothing more. `TrackedProcess` has two rules that need no scheduling.

## Rule 1: a process that is held in the kernel

The freezer sends SIGSTOP to the thread itself, and then reads, in this order:

1. `syscall`: the thread is blocked in a page fault, `read`, `pread64`, `fsync` or `fdatasync`.
2. `stat`: SIGSTOP is pending for it, it is the only thread, and it is neither exiting nor dumping core.
3. `status`: it has no tracer, and no pending signal but SIGSTOP and SIGCHLD.
4. `maps`: it has no writable shared mapping.

| Case | Argument |
| --- | --- |
| On another CPU | `syscall` shows a number only for a thread that is off the CPU, and otherwise `running`. Its way back to user mode passes the pending signal. |
| Preempted, in state R | Not accepted. Without root, user mode cannot be told from the middle of a `write`. |
| `fork`, `exec`, `write`, `close` | Not in the list, so they are awaited. The children are read after the checks. |
| Files | The listed calls change the process's memory, access times and offsets. Memory is a file only through a writable shared mapping. |
| The cut | The worker records it at its own end of the socket, and none of the calls sends a request. |
| Tracer | It could suppress the signal, so a traced process is awaited. |
| Seccomp notification | The calls that name a path are not in the list, so a thread that waits in one is awaited. |
| SIGCONT | It clears the pending bit. Later walks require that bit or state T and do not accept the process anew, so the second walk or the verification fails, as for a stopped process. |

Limits: a `read` of a device or a FUSE file may have effects of its own, and a flush may reach a file server during the freeze, as background
writeback may. A debugger that attaches waits until the call returns. The rule's gain was not timed alone: its test shows a stop that was
never confirmed before.

## Rule 2: signaling the children of a parent that has yet to stop

Each level of a tree cost a poll round unless the parent was in a plain `wait4`, and a shell that reads a command substitution is not.
The freezer reads the parent's time slice count from `schedstat`, finds it blocked in a call that is no wait, signals it, and reads the
count again. If that is unchanged, the parent is still in that call with the stop pending, and cannot wait for a child before it stops.
This rule only orders signals, and confirms nothing.
