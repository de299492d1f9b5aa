# Leads that nobody has reproduced

Model testers and fixers noted these while reading the code, or saw them once. None has a script, so none is a known issue yet.
[The audit](promise-audit.md) lists the documented limits without a test, and where the fault checker is looser than it was.

## Could lose data or give a wrong answer

- No AArch64 program has been paused.
- A partial build of plain `ninja` probably still loses a patch if the file's creator uses `copy_if_different`.
- CMake's `ninja -t restat` may make an edit of a declared output look like the work of `ninja`, so that it is overwritten.
- A user's file may be recorded as a published output, and then deleted by `--rebuild`.
- The program versions of a failed nested `make` are not compared. One stamp serves all manifests of a build directory.
- An edge may undo an independent edge's `chmod` of a directory. A header that becomes a generated output may get no order.
- A `receive` may time out behind a cache lookup on a silent holder, a peer's stalled disk, or another user's paused run, or with a timeout of 0 under `step`.
- A sender that a pause reruns probably loses to a watchdog task that has kept its progress.
- A [signal breakpoint](signal-breakpoint.md) that is set on a running task that has never been paused can refuse that task's own tracer, and a resulting success still counts. That is from reading.
- A failure that the coordinator makes final hits no failure breakpoint.

## Could hang or refuse

- A Ctrl-C within 5 ms of a session's first `continue` once did not pause the run.
- `force-start` can block on a leader whose disk is stalled, and each pre-vote blocks another of its threads.
- Failures of a sandbox's setup that are local to one worker, such as `ENOMEM`, seem to fail the task instead of moving it.
- Any error of `syncfs`, also a refusal, counts as a failed write-back.
- A worker that repeatedly goes silent may keep rerunning a cycle of channels.
- At a load of 200 on 32 cores, `RandomFaultsIT` reported two reruns of tasks that had acted on a stop late, and `F2RacingClientsIT` reported held calls after elections that no fault had caused.
  The holds were narrowed afterwards, but which one had fired is unknown.
- Without namespaces, an orphan that a signal breakpoint traces and that has overwritten its `RLIMIT_LOCKS` probably keeps a freeze partial.
- A gdb that is inside its `shell` command ignores SIGTERM, and so [delays a pause by 10 s](gdb-session.md).
- `gdb` on a task of a dead worker prints a raw `finishConnect` error.
- Memory has no complete budget for inbound channels on a worker.
- A freeze took 5 to 6 s with 192,000 non-empty channels on one worker of a loaded machine.

## From the reviews of the fast freeze, open runs and the debugger's commands

These come from reading, or from one observation, and have no test yet.

- A bystander on the channel cycle of a task that kills its workers can reach ten crashes too, and be blamed.
- Steady appends with sources can make `restart --source` fail with a conflict.
- `cut_replicated` can lag a holder's death by about 5 s.
- With the signal fallback alone, a tight loop of SIGSTOP and SIGCONT saw one wrong wait status in 82 stops. Whether that attempt runs again is unknown.
- The fault checker does not excuse a blocked write that completes inside a freeze.
- After a build on a machine without `ninja`, installing it and running it before `freezeframe ninja` patches a source twice.
- A Ninja build compares workers' programs, headers and libraries, but not their configuration and data files. Nothing was tried.

## A late thaw on a worker that has just started

`RandomFaultsIT` failed once at 6d322090, at a load of about 90, with two PROGRESS violations and no wrong result. It had passed in the two preceding full runs.
On a worker that had restarted seven seconds earlier, two attempts stayed stopped for 1.5 and 2 s after their resumes, and then ran again as disturbed. The checker tolerates 1 s.
Other tasks of that worker were thawed promptly meanwhile, and both attempts had had an earlier thaw that was 0.7 to 0.9 s late. That points to the inspection that
a thaw waits for, on a cold JVM, but no log confirms it. Neither the test nor the system was changed. Virtual time removes those inspections.

## A sleep that was not extended

In that same run, `DisturbedAttemptIT#slowlyPollingTaskWithAChannelFinishesUnderRepeatedPauses` failed: the fourth attempt's `sleep 15` lost time to its three stops, so a fifth attempt ran.
It had passed in the two preceding full runs. By reading, one sleep that a stop sees but cannot extend, such as a polling loop's that expires at that moment, turns the extension off
for the rest of the attempt. That was not reproduced, and nothing was changed. Virtual time replaces the extension of sleeps.

## After virtual time

- A stop that stays unconfirmed only because a thread lacks a CPU discards nothing, although the task's other threads are held meanwhile with their clocks running. One of them could miss a deadline.
- `RootObservationTest#signalStillEndsTheOpenOfAFifo` failed once under load, in an import after its timer had started. glibc's `opendir` sets the call's number three instructions before `syscall`, so the call
  cannot be restarted, and a worker would run the attempt again without the filter. The test now imports first.

## From the review of replays, identical actions and urgent actions

These come from reading or from one observation, and have no test.

- A task waits without a timeout for an identical one that another run executes. If that one hangs or is on a slow machine, so does the waiting run, whoever owns it, until either run is paused or ends. Its status does not name the other run.
- `ResultWaits` ignores `onManyTasksChanged`, which can only prolong a wait. The simulator creates a new cache for each request, so none of its tasks waits for an identical one.
- A temporary change let them wait: 894 seeds of `--reuse` with 1,761 waits had no wrong result and no stall. In one, with `--speculation`, a revision of the plan superseded a succeeded task that had observations, and the checker knew no cause. It was not found.
- `RepeatedOutputsIT` counts stored blobs exactly. A holder that is suspect for a slow ping, or a save that changes its peer, would add one.
- `IdenticalActionsIT` counts processes, so a duplicate of its cacheable task would fail it.
- The known issue in `ThreadedTaskIT#ignoredSigchldFailsNoWaitAfterAResume` needs one of 500 races, so it could pass by chance.
