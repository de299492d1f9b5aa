# PIDs that are unique on a machine

Each sandbox had a new PID namespace and the host's `/tmp`, so every shell was PID 2. Two users' tasks that wrote `generate.$$` in a shared
directory both succeeded, and one artifact held the other's data.

These options were rejected by reasoning, not measured.

- A private `/tmp` leaves `/dev/shm`, abstract sockets and other shared directories, and breaks tasks that use the host's `/tmp`.
- No PID namespace is the only exact solution. But `pkill` in one task would reach other users' tasks and the worker, `/proc/PID/root` would
  lead a root task to the worker's keys, and a stopped `timeout` would execute again when its worker dies (39 of 40 trials in
  [watchdog.md](watchdog.md)).
- One namespace per worker does not separate two workers, and loses the atomic kill.
- Ranges of a fixed size: 4 million PIDs for thousands of sandboxes leave about 1,000 each, which one `configure` script exceeds.
- Ranges that shrink as the space fills, each locked whole: the early large ones use up the space of the later ones.
- A random start: 1,000 tasks in sequence repeat one with a probability of 12%, and then `mkdir /tmp/x.$$` finds a leftover.
- A lock on `/dev/null` would block programs that lock their output file. One on a directory would give tasks a path into the host's mounts
  through `/proc/1/fd`.

Chosen: only the start is locked, in `/dev/full`, at a distance from all other starts that halves after every four refusals. The candidates are
a golden-ratio permutation of a host PID, which is a counter that all workers and users already share.

**Wrong guess:** the host's latest PID would do as that number. Allocations with no fork between them then have the same 64 candidates, and
the test with 800 ranges ran out of them. The ID of the sandbox's new parent thread is unique by construction.

What remains inexact is in the [manual](../docs/internals/task-processes.md#pids): a task can outgrow its range, and a host that uses all
4 million PIDs leaves none for tasks alone. Moving a busy task to a new range would need a process inside its namespace, and was not built.

Launch to exit of `true`, p50 of 1,000 in alternating runs on a shared machine: 3.8, 4.5 and 3.8 ms before, and 4.6, 4.5 and 4.8 ms after. That
includes resetting the JVM's signal handlers and the [check for background processes](background-processes.md). The parts were not timed
separately.

## With a private /tmp

Each attempt now has [its own `/tmp` and `/dev/shm`](private-sandbox.md), so an overrun matters only for other shared directories and for abstract
sockets. It remains the known issue `overrun-pid-range-shares-file-name`. Two ways to close it were tried with `unshare -Urpf` on Linux 7.3, and a third was rejected by reasoning:

- A namespace's own `pid_max` should end a range. With a limit of 102,048, the PIDs were 102,046, 102,047, 300 and 301, so the counter then passes through every lower range and the host's.
- A sampler could move the counter before it reaches the neighbor. Four forking shells on a loaded machine used up to 120 PIDs between samples 10 ms apart, 562 at 100 ms and 8,183 at 1 s.
  A range can have 128, so even 100 samples per second and sandbox, each from a process inside the namespace, leave no margin.
- Failing or repeating a task that has overrun its range refuses large `configure` scripts and nested builds on a busy machine, nearly always without a collision.
