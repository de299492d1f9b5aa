# Stepping a frozen task in gdb

## Problem

A gdb that attached through `exec` could not step a frozen task: the worker saw a continued process and stopped it again, so 20 `continue` commands gave up to 19 reports of SIGSTOP.
The run was meanwhile `partially_frozen`, and the task's other processes stayed stopped.

## Options

| Question | Option | Outcome |
| --- | --- | --- |
| How the run's state shows the session | A field in the step's record, the header and the directive | Not built. The worker has the session's stream anyway, and the step ends with that. |
| | An ordinary step, which the worker expects before the leader commits it | Chosen. No stored format changes, and the epochs and the cut need no new rule. |
| Where gdb runs | On the client, with gdbserver | Not built. It needs the task's files as a sysroot, and tells the worker nothing about stops. |
| | In the sandbox, through the stream of `exec` | Chosen. |
| What executes at a `continue` | Only the attached process | Not built. It would hang on a pipe or a child. |
| | The whole task, with an ordinary thaw and stop around it | Chosen. Timers of a test runner or of `timeout` stand still without new code. |
| How the worker learns of a stop | By polling procfs, as it does for `exec` | Too late for the clocks, and it cannot precede a continuation. |
| | From gdb's Python events, which wait for an answer | Chosen. |

## What a second tracer costs

A thread has one tracer, and virtual time needs to be it for everything but the vDSO's offset, which it can write through `/proc/PID/mem`. So the attached process has stopped clocks,
but its file times and deadlines are not translated, and its timers cannot be armed or disarmed. A `stat` is too common to discard an attempt for, since the first `printf` makes one.
It therefore only voids a failure. A deadline, an exec or a disarmed timer discards the attempt.

gdb can detach or die at any moment, and its process would then execute while the rest of the task and the clock are stopped. So each stop leaves a SIGSTOP pending, which the thaw's SIGCONT removes, and gdb
ignores both signals.

## Editors

gdb has spoken the Debug Adapter Protocol since version 14, so the adapter needs no translation of its own. The editor does not know the PID in the sandbox. A new command `target task` failed, because gdb turns the
request's target into `target remote`. The script therefore replaces that command. With gdb 18.1, a scripted client attached, hit a line breakpoint, stepped, and read and set variables.

## Result

A loop under `timeout 20` reached its breakpoint at each of 21 `continue` commands, with 22 s at one stop. It saw no step of its clock above 0.3 s, and kept a variable that gdb had set.

## What a review found

A model tester ran about 30 scenarios as root and 13 of them as an ordinary user: threads, forks, the exit of the task, the loss of gdb, the client, the worker and the leader, and
other commands during a session. No heartbeat fell into a reported freeze, and no clock showed a step above 0.15 s.

| Fault | Fix |
| --- | --- |
| After a SIGKILL of gdb, the process crashed at the remaining breakpoint, and its shell exited before the session had noticed the kill. With `\|\| true` that would have been a success. | The sandbox checks for a dead gdb before its own end kills one. |
| By reading: a client that stopped reading kept the step open, so no pause was acknowledged. | The step ends before the last output is sent. |
| By reading: Ctrl-C inside the script left an answer unread, so that gdb no longer waited for the worker. | Events have sequence numbers. |

## Ending gdb

gdb acts on SIGTERM only after its `shell` command has ended. That delayed a pause by the 10 s after which gdb is killed, and the kill discarded the attempt. The worker now kills gdb's
descendants until gdb has exited. A gdb that blocks in the user's own Python code still takes the 10 s.

The fault checker found a task that died of SIGINT at its resume, once in ten sessions that had lost their leader. Killing the client at 30 different moments did not reproduce it.
The likely cause is that SIGTERM also sets gdb's flag for Ctrl-C, which gdb forwards to its process with `kill`. If gdb detaches before the process executes, that signal stays pending.

| Option | Outcome |
| --- | --- |
| SIGHUP instead of SIGTERM | Not built. It interrupts no long command, and a user's Ctrl-C during the attachment would remain. |
| Discard the attempt if SIGINT is pending afterwards | Not built. A process that executes at the detachment has received it by then. |
| The session's filter refuses that `kill` while the task is stopped or the session is ending | Chosen. A worker whose kernel refuses the filter lacks this protection. |

## Two outside cases that project tests replace

| Case | Why it fails | Replacement |
| --- | --- | --- |
| `gdb-cannot-step-frozen-task` | It runs gdb through `exec`, and got 7 of 20 hits. The run is still paused then, so the worker must stop a process that executes. Stepping needs the epoch that `freezeframe gdb` commits. With that command, the case gets 20 hits. | `GdbIT#stepsOneTaskWhoseClocksStandStillAtEachStop` requires 20 of 20 hits instead of 17, no SIGSTOP, stopped clocks and a frozen bystander. |
| `cgroup-exec-gdb-leaves-task-stopped` | It takes a `TracerPid` of 0 for the end of gdb. The worker now traces a frozen task itself, and takes the process back when gdb detaches. The case passes if it waits for a tracer other than gdb. | `DebugTest#workerHoldsAProcessAgainOnceItsDebuggerHasDetached` and `#thawContinuesProcessWhoseDebuggerWasKilled` run gdb through `exec`, with and without a cgroup. They require that the task executes after the thaw, and also that gdb returns its stacks. |
