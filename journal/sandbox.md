# A sandbox without a helper program

A JVM cannot enter a user namespace, because it has threads, so util-linux and `sh` build the sandbox. It must report
the exit status of plain `sh -c`, show the working directory at one path on every machine, and start quickly.

## Process layout

These options were rejected by reasoning, not measured.

- The command as PID 1: `kill -9 $$` does nothing.
- A shell as PID 1 that waits for the command: `exit 137` and SIGKILL become indistinguishable, and `unshare --fork`
  stays as a third process.

Chosen: the setup script forks PID 1 (`cat` on a pipe from the worker, with SIGCHLD ignored) and the command, and exits.
The worker, as subreaper, becomes the parent of both. The pipe replaces the parent-death signal and its dependence on
the spawning thread.

**Wrong guess:** orphans go to the thread that spawned their ancestor, so a dedicated thread would keep them apart from
the JVM's other children. The kernel gives them to the first live thread of the process. The thread was removed, and
children of `ProcessBuilder` are recognized by their process group.

## The fixed path

A path such as `/work` needs a new root with a bind mount for each of some twenty top-level directories, in every task.
`/tmp/.freezeframe` needs one empty directory that any user can create. Only an overlay target below a directory that
the worker cannot write pays for the copy.

## Start-up cost

Launch to reported exit of `true`, 200 times in sequence, on a VM with a load average above 50. Two runs each.

| Sandbox | p50 | p99 |
| --- | --- | --- |
| No namespaces | 6.1, 6.6 ms | 15, 16 ms |
| Namespaces | 12.2, 11.9 ms | 20, 18 ms |
| Namespaces and two overlays | 14.7, 15.7 ms | 25, 24 ms |
| Namespaces and a cgroup | 12.1, 14.1 ms | 64, 47 ms |

With namespaces, a root worker executes seven programs per task. One `mount --all` performs every mount, and overlays
are `volatile` so that unmounting does not sync the disk. A native helper could do it all in one program.
