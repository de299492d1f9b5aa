# A sandbox without a helper program

A JVM cannot enter a user namespace, because it has threads, so a child process builds the sandbox. It must report
the exit status of plain `sh -c`, show the working directory at one path on every machine, and start quickly.

## Process layout

These options were rejected by reasoning, not measured.

- The command as PID 1: `kill -9 $$` does nothing.
- A shell as PID 1 that waits for the command: `exit 137` and SIGKILL become indistinguishable, and `unshare --fork`
  stays as a third process.

Chosen: the setup process forks PID 1 (`cat` on a pipe from the worker, with SIGCHLD ignored) and the command, and exits.
The worker, as subreaper, becomes the parent of both. The pipe replaces the parent-death signal and its dependence on
the spawning thread. Each sandbox later got a parent thread after all, and PID 1 that signal too, for
[another reason](watchdog.md#a-dying-worker-continued-its-stopped-tasks).

**Wrong guess:** orphans go to the thread that spawned their ancestor, so a dedicated thread would keep them apart from
the JVM's other children. The kernel gives them to the first live thread of the process. The thread was removed, and
children of `ProcessBuilder` are recognized by their process group.

## The fixed path

A path such as `/work` needs a new root with a bind mount for each of some twenty top-level directories, in every task.
`/tmp/.freezeframe` needs one empty directory that any user can create. Only an overlay target below a directory that
the worker cannot write pays for the copy.

## Start-up cost of the first design

A script, `setup.sh`, ran under `unshare` and called `mount`.

Launch to reported exit of `true`, 200 times in sequence, on a VM with a load average above 50. Two runs each.

| Sandbox | p50 | p99 |
| --- | --- | --- |
| No namespaces | 6.1, 6.6 ms | 15, 16 ms |
| Namespaces | 12.2, 11.9 ms | 20, 18 ms |
| Namespaces and two overlays | 14.7, 15.7 ms | 25, 24 ms |
| Namespaces and a cgroup | 12.1, 14.1 ms | 64, 47 ms |

With namespaces, a root worker executes seven programs per task. One `mount --all` performs every mount, and overlays
are `volatile` so that unmounting does not sync the disk. A native helper could do it all in one program.

## Setup without programs

Compiles of 100 to 200 ms made those seven programs 6 to 10% of a build. Each exec costs about 1 ms on this VM, partly because
`cpuid` traps in the dynamic loader. The floor is therefore one exec of `sh` and about 1 ms of mounts.

These options were rejected by reasoning, not measured.

- A JVM thread that calls `unshare` and `mount` and then `posix_spawn`. It works only for root, and procfs needs a process inside
  the PID namespace on all but the newest kernels. The script would have stayed as a second implementation, and the systemd
  unit's worker would have gained nothing.
- The whole worker in a user namespace, which gives it those rights. It depends on how the JVM is started, and changes what
  the worker sees of other users and of its previous incarnation.
- A PID 1 that never executes a program. It saves an exec, but `/proc/1` would show the worker's memory and environment.

Chosen: `clone(setcontext, ...)` with `CLONE_VM | CLONE_VFORK` and a chain of `makecontext` contexts, one per C library call.
Such a child has one thread, so it may create a user namespace. It has every capability there until its exec, so neither user
ID 0 nor the nested namespace is needed any more.

A chain has no branches, but it must stop at a failure: if making `/` a slave mount failed, later mounts would propagate to the
host. `lfind` takes its count by pointer, so with `errno` as the count and `_exit` as the comparison it is a conditional exit.
Each call's `errno` is also recorded, which gives the error message and reveals a process that was killed midway.

Launch to reported exit of `true`, 300 times in sequence on four shared cores, in three alternating rounds. CPU time is that of the
child processes, including the mounts and their teardown. The JVM's own 3 to 6 ms, which include its warm-up, did not change
beyond the noise. The host was contended in the third round.

| Sandbox | CPU before, ms | CPU after, ms | p50 before, ms | p50 after, ms |
| --- | --- | --- | --- | --- |
| One overlay, root | 11.9, 11.3, 12.4 | 4.2, 3.7, 6.3 | 11.9, 11.3, 12.3 | 5.1, 4.2, 10.7 |
| One overlay, `nobody` | 12.1, 12.8, 15.1 | 3.7, 4.6, 6.1 | 12.7, 12.6, 15.6 | 4.5, 5.4, 9.1 |
| One overlay and a cgroup | 11.3, 10.3, 15.3 | 4.0, 3.9, 5.6 | 12.0, 10.8, 17.4 | 6.2, 5.0, 7.7 |
| No namespaces | 3.3, 2.8, 4.1 | 1.6, 1.2, 2.0 | 4.2, 3.5, 5.1 | 2.3, 1.6, 3.1 |
| One overlay, beside six `SCHED_IDLE` loops (two rounds) | 13.0, 13.9 | 5.6, 5.4 | 20.0, 22.0 | 9.8, 10.6 |

The p99 of the first row went from 17, 21 and 24 ms to 10, 7 and 23 ms. Beside six `SCHED_BATCH` loops the p50 is 21 and 18 ms. The
script did not finish that run's 120 launches in 20 s, probably because two execs came after the change to `SCHED_IDLE`.

### The gate

The first version waited at the gate in a shell of its own. Putting the `read` on the command's first line lowered the CPU time
by itself from 4.9, 5.5 and 6.0 ms to 3.2, 4.7 and 4.4 ms. The price is that `ps` shows the prefix, and that a syntax error in the first line
ends the shell before the gate opens. dash 0.5.12 and bash 5.2 each report a crashed program as they do without the prefix.

Waiting before the exec was rejected: a process that shares the JVM's memory would run under `SCHED_IDLE`, where it could hold
the JVM's memory map lock during a freeze.

### What remains

By `perf`, which itself adds about a third: 1.3 ms for the task's own `sh`, 1.25 ms for `cat` including the teardown of the mounts,
1.0 ms of mounts, 0.8 ms for the three clones and the namespaces, and about 1.7 ms in the JVM with a flat profile. The kernel's RCU
threads use 0.3 ms. In a build of curl, overlay lookups add about 2 ms per compile.

- The overlay is 0.75 ms of the mounts, because the kernel creates about seven inodes in its work directory. Three belong to
  `volatile`, without which every unmount would sync the disk. On ext4 without a journal, `recently_deleted` makes them dearer.
- A template mount namespace was not built. All other mounts together cost less than 0.5 ms, and copying them is not free.
- Reusing PID 1 and its namespace would save an estimated 1.2 ms, but PIDs would depend on earlier tasks. It was not built.
- **Wrong guess:** moving the shell into its cgroup waits for an RCU grace period. With 100 ms between launches it added 0.4 ms.

### Checks

9,600 launches from 32 threads, a quarter of them killed within 12 ms, gave the expected exits as root, as `nobody` and without
namespaces. The JVM collected garbage every 50 ms and had inherited ignored signals. Killing it with SIGKILL under that load left no
process in six tries. This kernel has no Yama, so the debugger's `CAP_SYS_PTRACE` was not shown to suffice. AArch64 is untested.

`F1PartialFreezeIT` failed once, on four cores at a load average near 100, and its scenario passed in the next run. A task that had just started
on a healthy worker was in `vma_prepare` and was not confirmed stopped for 9 s. The likely cause, which was not proven, is a starved
`SCHED_IDLE` process that held a shared library's mapping lock; in the harness a worker cannot raise priorities.

### A regression that the fault test found

`RandomFaultsIT` failed once with `./task: Text file busy`. A new child holds a copy of the JVM's descriptors until it closes them, including
that of an input which another thread is still writing. If the child waits for a CPU, that input's task can reach its `exec` first. The
lock around `posix_spawn` had prevented this by accident. A setup now waits until all earlier ones have closed their copies, which they
signal through shared memory, so a hung mount still delays no other setup. On two cores, 2 of 64,000 tasks failed that way before
and none of 60,000 after, which is too few to prove the fix by itself.

That wait had no bound of its own. The setup timeout kills a stalled child after 60 s, but the setups behind it time out with it, a child
in an uninterruptible sleep survives the signal, and a waiting setup could not be killed. A copy now counts for 30 s from its creation, so a
stalled child causes one delay in total, not one per setup. After that the setup proceeds instead of failing: only a task whose executable
was being written at the instant of the stalled `clone` is affected, whereas failing would affect every task. A shorter timeout would bring
the error back on a machine that is merely starved, where stalls of up to 36 s have been seen.

## Probes that fail for a transient reason

Any failure of a start-up probe used to mean "not permitted", so a worker that started on a full disk or an overloaded machine ran without
overlays or namespaces until its next restart, and failed every Ninja task. Now only a listed refusal disables a feature, and any other
failure ends the worker with its cause. A retry loop was rejected because the service manager already is one. Listing the transient
errors instead was rejected because they have no fixed form. On a tmpfs with 3 to 10 inodes, the overlay probe failed in three ways: an
exception from `Files`, `ENOSPC` from `mount`, and a mount that succeeded read-only, so that the trial command reported `EROFS` as text.

- `ENOSPC` from `unshare` is ambiguous: hardened machines set a namespace limit to 0, and busy ones use it up. The probe reads the limits.
- Exiting on a full disk could have made the worker unable to start for good, because the overlay probe ran before the deletion of the
  previous incarnation's files. It now runs after that and after the eviction of cached blobs. The namespace probe writes no file.
