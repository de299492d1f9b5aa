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
| `stat` | Continue untraced if the file is old or missing | Answering in the worker would have to reproduce the task's mounts and credentials. |
| Copies of arguments | Slots in the vDSO's page | Space below the stack pointer can belong to another goroutine. |
| Observed tasks | The rules are in their filter from the start. | A process can have only one listener. |
| A held call of the task API | Stops the task | As a delay it reran every receiver that reads a clock. |
| A descriptor that another thread may have replaced | Rerun only on evidence | Assuming it reran most tasks with a thread in `read` or `accept`. `pause-redirects-call-on-replaced-descriptor` now applies to all tasks. |

## Wrong guesses

- Under the prototype, CPython's `test_time` as root wrote the virtual time back with `clock_settime`, and set the machine's clock. The refusal
  was built first here.
- A thread in a frozen cgroup executes no injected call, so the cgroup is thawed while ptrace holds its threads.
- A thread that calls `execve` takes the ID of the main thread. A record of that ID's pending interrupt then made a trapped call return the
  kernel's restart code 513 to the program.
- A process inside `vfork` cannot trap before its child has called `execve`, so its timers run on (`pause-expires-alarm-of-vfork-parent`).

## Tests that changed

A task's own clock no longer shows a stop, so the kernel stamps the heartbeats of the fault tests and benchmarks (`WitnessClockTest`). The tests
that expected a rerun for a clock reader now expect the right result from the first attempt. Those of `pause_deferred` expect that every pause
stops the task. The fault checker no longer accepts a confirmed stop as the reason for a rerun.

## Measurements

MEASUREMENTS
