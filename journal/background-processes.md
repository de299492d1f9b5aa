# When a task ends

The worker killed what remained at the shell's exit. `seq 300000 | tee >(sort -n > out)` therefore succeeded with a truncated output, whereas
Ninja waits until its pipe is closed.

These options were rejected by reasoning, not measured.

- A pipe for the log gives the end of the stream for free, and would keep `>/dev/stderr` from truncating the log. But the worker would copy every
  byte, a frozen task's log would grow until the pipe is drained, and thousands of pipes exceed `pipe-user-pages-soft`.
- A lock on the log's open file description misses a process that has reopened `/dev/stderr`, and blocks one that locks its output.
- Searching `/proc/PID/fd` alone can miss a process that forks and exits. The kernel refuses a read lease on a file that anyone has open for
  writing, which is atomic. The search remains for outputs, since a lease would not name the writer.
- Waiting for every process never ends for a daemon.
- Ending every task whose processes are idle would truncate the output of `(sleep 60; echo >>out) &`.
- Keeping the shell as a zombie until the end would have been simpler, but `tail --pid=$$` would wait for it forever.

Chosen: the [four steps](../docs/internals/task-processes.md#the-end-of-a-task). A shell that leaves nothing behind costs one read of a
`children` file.

`server & run-tests` used to succeed, and under Ninja's rule alone it would never end. Its clients are gone once the shell has exited, so a job
that listens on a socket and stays idle is ended. This is a heuristic: it misjudges a job that listens, idles for 5 s with no output open, and
only then changes an output. Other jobs, such as `tail -f log &`, are awaited and named in the log.

The last inspection happens under a stop. Otherwise a daemon could open its output between the inspection and the kill, and an empty file
would be saved.

## The pipe after all, and no success by guess

Three wrong results remained, and two of the decisions above were reversed.

- `echo x >/dev/stderr` truncated the log. An append-only attribute would make that `open` fail, and so would a socket, so the streams are
  now a pipe. A read of the log drains it first, which answers the objection about frozen tasks. The hang-up of the pipe replaces the lease.
  Beyond `pipe-user-pages-soft`, about 1,000 pipes of one unprivileged user, new pipes get two pages instead of 16, which costs only time.
- A job that listened, idled and then appended to an output was killed, and the task succeeded. No inspection can tell it from a server:
  `python3 -m http.server` wakes every 0.5 s, and so can a loop with a deadline. The guess now chooses only between waiting and failing, unless
  the task has neither outputs nor receivers. A Ninja edge waits, as under ninja.
- A daemon's undeclared file in a Ninja build was saved as it was at the kill. Leaving it out was rejected, because the command itself may have
  written to it for a later edge. The edge now fails, and names the process and the file. Writable shared mappings count as open files.

## Jobs that reopen an output

`(for row in 1 2 3; do sleep 1; echo $row >> rows; done) >/dev/null 2>&1 &` was killed between two appends, and the task succeeded. A task with outputs
now waits 5 s for its remaining processes, and fails if one goes on and an output has changed. A job that first writes after those 5 s is still killed,
with a notice in the log. Failing every task that leaves a process would refuse daemons and `{ sleep 600; kill $work; } >/dev/null 2>&1 &`, which the
reference allows, and waiting for them would never end. No inspection tells those from a job that is going to write.

## Servers must end too

Two wrong results remained. A Ninja edge killed a redirected server at once, and lost a line that was due after 2 s. A workflow task lost one that
was due after more than 30 s. For any wait, a server that writes just afterwards makes the same calls until then as one that never writes, so a rule
must fail both or kill both.

| Rule | Closes | Breaks | Verdict |
| --- | --- | --- | --- |
| Give edges the workflow's wait for timeouts of up to 30 s | The 2 s case only | Nothing | Kept for daemons |
| Fail if a timeout of over 30 s is pending | One long timeout, but neither several short ones nor `alarm` | By reasoning, every JVM and PostgreSQL | Not built |
| Every process must end | Everything | Tools that start a daemon unasked: Gradle, `gpg`, `sccache` | Not built |
| Every process must end, except a daemon | Everything that is still in the task's session or directories | `server >/dev/null 2>&1 & run-tests` in a task with outputs | Chosen |

This reverses [an earlier decision](bugs/idle-server-killed-before-output.md), which held that failure to be worse than the loss. The failure names the
process and a remedy of one line, which a server with open streams needed already. The loss was silent. A daemon is recognized by two facts of the
kernel, its session and its working directory. One that writes late through an absolute path remains a known issue. Advancing its clocks
until its timers are spent would narrow that further, and was not tried.

`sccache` is exempt from the wait by name, because each compile starts its own and would take at least 5 s longer. No real `sccache`, Gradle or
`gpg-agent` was run for this change; the tests use Python programs that call `setsid` and `chdir`.

## Servers that cannot wake

That rule also failed a server that waits in `accept` without a timeout, where the failure protects nothing. If no thread of the task has a timeout, no process has a
timer or a connection to the outside, and no thread has run while they were inspected, only a new client can wake them. They are now killed at once.

The kernel does not show an `alarm`, so a handler of SIGALRM counts as a timer. An alarm without a handler kills the server, and what its parent would write after that
is lost. Reading the timer needs a system call injected with ptrace, which was not built. On a real cluster, servers on Java's `ServerSocket` and on Python's `asyncio` were killed at once.
Python's `http.server` and Node's `http` have periodic timeouts, so they still need the `trap`.
