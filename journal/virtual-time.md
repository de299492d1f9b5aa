# Stopping a frozen task's clocks

## The problem

At 817b4cac a pause of over 2 s discarded every attempt that might read a clock: CTest, Java, Go, Node and most Python. Those are the long
tasks, so looking at a run lost its most expensive work. Deciding who "might" took about 3,000 lines that analyzed scripts, ELF imports and
program names, and four known issues remained in it. After three such attempts, pauses left the task running.

## Options

[frozen-time.md](frozen-time.md) had rejected hiding the time, because no mechanism was complete. Of its 16 timeouts, libfaketime passed 6, a new
time namespace 11 and CRIU 12. A prototype in C that patched the vDSO and injected a seccomp filter passed all 16 and 14 more, also without root.

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| The wall clock | It stops, and file times are translated. The prototype passed 11 of 11 checks. | A running wall clock silently expires deadlines (10 of 11). Without the translation, `make` ignores edits and `meson setup` fails (4 of 11). |
| When | After 100 ms of stops in total, and after the acknowledgement | A filter from the start cost the prototype's `make` 23% without any pause. |
| Changing a call | Seize the caller for that call | A standing tracer breaks LeakSanitizer and gdb for the rest of the task. Patching call sites misses static and generated code. Neither was built. |
| `stat` | Traced like any other call | Answering in the worker would have to reproduce the task's mounts and credentials. Letting old files pass [gained nothing](#measurements). |
| Copies of arguments | Slots in the vDSO's page | Space below the stack pointer can belong to another goroutine. |
| Observed tasks | The rules are in their filter from the start. | A process can have only one listener. |
| A held call of the task API | Stops the task | As a delay it reran every receiver that reads a clock. |
| A descriptor that another thread may have replaced | Rerun only on evidence | Assuming it reran most tasks with a thread in `read` or `accept`. `pause-redirects-call-on-replaced-descriptor` now applies to all tasks. |

## Wrong guesses

- Under the prototype, CPython's `test_time` as root wrote the virtual time back with `clock_settime`, and set the machine's clock. The refusal
  was built first here.
- A thread in a frozen cgroup executes no injected call, so the cgroup is thawed while ptrace holds its threads.
- A thread that calls `execve` takes the ID of the main thread. A record of that ID's pending interrupt then made a trapped call return the
  kernel's restart code 513 to the program. A translation also seized the successor of a caller that had just been killed, in 3 of about 300
  stops of `StormTest`. It now checks that the call is still pending, and lets the successor's own call abort, since each would otherwise wait for the other.
- A model tester found what the corpus had missed. An injected call made the kernel forget an rseq critical section, which lost updates. Timers
  that share a signal were taken for expired together. A disarmed timerfd with an interval was armed. A restarted sleep reported the remainder of its whole
  request. An mtime in the future moved with the stop. Each now has a case.
- A process inside `vfork` cannot trap before its child has called `execve`, so its timers run on (`pause-expires-alarm-of-vfork-parent`).

## Races that only storms found

A program whose secondary thread calls `execve` while its main thread is in `stat` was missed by 7 of 12,000 confirmed stops. The first guess was that both
threads looked dead around the swap of their IDs; closing that window changed nothing. A log of each round showed the cause: a listing of `/proc/PID/task` during
the swap can omit the PID, and the stop then took a thread count of 1 for proof that its one known thread, now gone, was the whole process. That did not
depend on virtual time. The PID is now always tracked, examined last and verified after the scan: 0 of 40,000 stops.

The same storm leaked errno 513 once. Three rules about which tracer's interrupt was pending became one: a call is aborted only after an interrupt that was
sent while the call was waiting. Tracers repeat their interrupts, so no entry has to be removed in time.

## A slow machine is no stall

At a load of 90, the fault tests saw reruns that no fault explained, because any timer of the worker that fired over a second late counted as a stall.

| Option | Verdict |
| --- | --- |
| Hide the wait afterwards | Impossible once another thread has read the clock, and a worker that does not run cannot stop that thread in time. |
| Subtract the machine's CPU pressure | It is always high under load, so a suspended worker would go unnoticed there. |
| Count a stall only if the kernel has stopped the worker | Chosen. A stop wakes a thread that otherwise sleeps forever. The watchdog bounds every other delay by the lease. |

Under a load of 300 the fault test still reran tasks, whose stop for a held call had ended before a starved thread could trap. A stop in which every such thread is runnable
no longer counts. A stop of a blocked `execve` also hung now and then. The first guess was a race in its test. In fact the fallback's SIGSTOP woke the thread, which then looked
as if it had left the call, and the seize blocked.

### False reruns in the fault tests

Six runs of the fault tests failed at loads of 150 to 300, where their workers may not raise priorities and tasks at idle priority starve.

| Symptom | Cause | Change |
| --- | --- | --- |
| The watchdog killed two tasks that had just started | A thread that a listener traces for a translated call got no exemption, and no raised priority. A test reproduced the kill. | It gets a SIGSTOP, which takes effect at the detachment. A frozen cgroup would block the call, so the stop abandons it. |
| "A timer expired", in a program without timers | By elimination, the single steps out of the vDSO. Each needs a CPU, and the clock function starts over after every timer tick. | Time in injected calls and steps reruns only a task that fails, unless the worker was stalled. |
| "Has a tracer or permits none" | The cgroup had frozen a thread at the end of its `execve`. It still showed that call, and was never seized. A test reproduced it. | The wait channel of a frozen thread counts as outside the call. |
| "A system call that the worker cannot examine" | By reading: the thaw tried once to seize a thread that the fallback had affected, which an exec or a translated call prevents. | It tries for up to 5 s, unless a file server may be involved. No test reproduces this. |
| Four superseded attempts each wrote one heartbeat, 9 s after the watchdog's deadline | **Not proven.** All four were starved at their start. The watchdog read each process's `stat`, which waits for an exec, so one starved process can have delayed all later kills. | It reads `status`. No test reproduces this. |
| None; found by reading | A `vfork` parent made a starved stop look like a stuck one. | Threads that count as stopped are ignored. |

The steps stay visible to the task, since the function returns the time at which it ends. Correcting that result would need the function's arguments, which are gone. Running to a breakpoint
would need its return address, and a wrong guess would let the task execute in a freeze. Leaving the vDSO before the confirmation would delay the first freeze.

## Tests that changed

A task's own clock no longer shows a stop, so the kernel stamps the heartbeats of the fault tests and benchmarks (`WitnessClockTest`). The tests
that expected a rerun for a clock reader now expect the right result from the first attempt. Those of `pause_deferred` expect that every pause
stops the task. The fault checker no longer accepts a confirmed stop as the reason for a rerun.

## Measurements

All are from a 32-core VM with a load of 50 to 160, so they are rough.

With every `stat` trapped, `make -j` after a stop cost 40 to 50% with compiles of 70 ms, where the aim was 10%. An attempt to
save the ptrace stops looked each path up in the kernel's cache, and let the `stat` of an old or missing file continue. 93% of the calls
did. These are medians of four alternating builds:

| Variant | Seconds |
| --- | --- |
| Never stopped | 0.76 |
| Old files continue, on one listener thread | 1.61 |
| The same, with the lookups in parallel | 1.31 |
| The same, without synchronous wake-ups: one thread, parallel | 1.28, 1.28 |
| Every `stat` continues at once: with synchronous wake-ups, without | 1.76, 1.26 |

So the round trip of the notification is the cost, not the translation. The lookup also let a file that changed just after it show its real time,
and was removed. It was not alternated with the version that remains. Only a translation inside the process, without a trap, can reach the aim.

The stop is no slower than without virtual time, although it samples each waiting thread. Three alternating series gave medians of 4 to 6 ms
against 15 to 18 ms for 51 processes. The cause of that difference was not examined.

The full corpus of `VirtualTimeTest` passes in five kinds of stop as root, and in the four without a cgroup as an ordinary user. As an ordinary user, Go's
`time` tests had the same verdicts with 23 stops as without. With 60 stops, one of 1,078 tests in eleven CPython modules failed in addition. In a repetition that was
`test_timerfd_TFD_TIMER_ABSTIME`, which allows 0.5 ms for two calls that took 2.4 ms.

## 3,000 tasks on one machine

`all-live --scale 0.1 --traffic flink_cut` with 32 workers and 60 pauses, on 32 vCPUs that ran nothing else. The commits alternated three times. The host starved the vCPUs during the first pair. Milliseconds.

| | Before, 7f6c4e4f | Virtual time and the run's clock, 2f0ae082 |
| --- | --- | --- |
| Freeze, p50 | Timed out, 77, 160 | 572, 145, 104 |
| Slowest freeze | Timed out, 1,362, 1,434 | 2,117, 852, 292 |
| Last thaw, p50, which now includes the rest of a heartbeat's sleep | Timed out, 331, void | 7,166, 1,549, 769 |
| Tasks that ran again, the three restarts included | Timed out, 3,000, 3,000 | 3,000, 1, 1 |
| Checks | Timed out, 1 and 3 violations | All passed |

The required p99 of 80 ms is missed by far. A tracer thread spends 2.6 ms of CPU time per task and pause: 42% in suspending timers, and 23% in the stop, half of that in sampling the start of waits.
Why the starved run repeated its tasks was not recorded.

## A main thread's shortened write

Virtual time at first completed the shortened call of a main thread beside other threads, and reran the task only if its tracer saw an ignored signal. `CompletedCallIT` then kept
another thread's short write in one of three full test runs. Such a call disturbs the attempt again, as in 817b4cac.

A review later found the path by reading. While the main thread is trapped with the first signal, the second wakes the other thread, whose write ends short. That thread then exits. The tracer
polls up to 10 ms later, and asked whether the process *now* has other threads. It no longer counts them. A gate that had been added to the test, and kept the signals away from the trap, is removed.

## `stat` inside the process

The first `stat` from a site of the form `mov eax, N; syscall` now redirects that site to a routine in the vDSO. It handles the times that precede or follow all
stops, and repeats any other call as a trapped one. Patching sites had been rejected as incomplete, which does not matter for a fast path. The jump cannot be
written atomically, so only a process with one thread is patched. These are medians of 11 builds that alternate with a task that was never stopped, on 8 cores of the busy VM:

| After a stop, relative to never stopped | Trapped | In the process, two series |
| --- | --- | --- |
| `stat` of an old file | 45 | 1.4 (one series) |
| `make -j8`, 81 C files of about 60 ms | 1.92 | 1.20, 1.34 |
| `make -j8`, 16 C++ files of about 600 ms | Not measured | 1.11, 1.08 |
| Starting `/bin/true` | 1.67 | 1.62, 1.95 |

So the aim is met only for compiles of over half a second. A tiny one still has about 30 traps: `execve`, `rt_sigaction`, and the first `stat` from each site in
each program. Of the worker's 5 ms of CPU time for them, 28% are wake-ups, 20% the patches and 13% the execs. Only a vDSO that an exec inherits would remove them.

A review found two wrong results in the first version, and `StatSitesTest` now fails for each:

- The trampoline passed the filter's bypass cookie in `r9`, which a signal handler inherits. A `stat`, `alarm` or `execve` in that handler then escaped virtual time. The marker now contains the address
  of its `syscall` instruction, and the filter compares the two. The fallback of the clock stub, for a vDSO with an unknown prologue, still uses the plain cookie.
- It changed the flags, which a system call keeps. Rust's inline system calls declare that they rely on this.

## Repeated stops

With 270 tasks that were paused every 300 ms, the search for timers and peers was 42% of the tracers' CPU time, although it never found anything. Keeping procfs
files open would have cost 4 KiB and a descriptor each. Instead the filter reports the five calls that create a timer or a socket, and a stop skips the search
if none came, the processes are the same and the last search held every thread. Its share fell to 12%. A sandbox test of 375 tasks took 3.3, 3.4 and 3.1 ms of CPU time per task and cycle before, and
2.5, 1.9 and 2.4 ms after, in alternation. The search follows the acknowledgement, so the stop itself is no faster: medians of 52, 50 and 53 ms against 78, 50 and 76 ms, on a noisy machine.

The benchmarks' thaw delay had grown to 650 ms, which was taken for the cost of the thaw. A sleep now continues after the thaw, so a task's next heartbeat can follow
several more freezes. The figure now excludes those.

## Other test suites

The suites of libuv, Trio, Twisted and Tornado ran on a real worker as an ordinary user, through five freezes of a minute and then without. All kept attempt 1, and the
first three had the same counts of failures. Tornado failed 3 of 1,306 tests with the freezes: two with timeouts of 0.2 s or less, and one that compares two durations.
Builds shared its cores then. A repetition alone, in a sandbox with the same freezes, passed all of them.

Seven packages of Go's library (`context`, `sync`, `os/exec`, `os/signal`, `database/sql`, `net/http` and its `httputil`) then ran in a loop through five freezes of a minute, as root. All had the verdicts of a run without freezes, and six kept attempt 1.
`httputil` ran again three times, for a peer "outside the task". The first guess, a closed peer, was already handled. `ss` showed that one test closes sockets with data unsent, so the peer is in no process and no FIN arrives.
That is `pause-reruns-task-with-closed-connection`. Ignoring such a peer would be unsafe, since the kernel's timeout for an orphaned socket runs on in a freeze.

## The corpus through a cluster

All 112 runs of the full corpus passed as tasks of a local cluster, once as root and once as `nobody`, with a pause of 7 s through the HTTP API. Of a model tester's 35 older scripts about pauses, 34 pass. The other
[expects a frozen task to have no tracer](gdb-session.md). `UnsupportedKernelIT` gives its workers an old kernel's version number; no such kernel has run them.

## What stays open

| Known issue | Why |
| --- | --- |
| `pause-redirects-call-on-replaced-descriptor`, `pause-reruns-reader-of-duplicated-descriptor` | The kernel does not show which file a blocked call holds, and the `dup2` can precede any filter. A heuristic can only trade one of the two against the other. The evidence would need a filter from every task's start that traps `dup2` and `close`, and a smaller one already cost `make` 23%. |
| `running-thread-notices-traced-thread` | The kernel queues an ignored signal for any traced thread. Stopping all threads for each trapped call would close it, at the price of a stop per timed wait. |
| `pause-expires-alarm-of-vfork-parent` | Only the parent's own threads can disarm its timers, and it cannot run before its child has executed, which may be never. Nor can the timer be set again afterwards, since procfs shows no process's remaining time. |
| `pause-reruns-untraceable-task` | Every step of virtual time needs ptrace. |

A task's threads stop one by one, and its clock only with the last. So a thread that lacks a CPU for seconds lets the others' deadlines run on. That discards nothing, because the same machine could starve any of them without a stop.
