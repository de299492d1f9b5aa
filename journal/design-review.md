# Design review

A model that wrote none of the code read the epoch protocol on the coordinator and the worker. The rest of the tree was searched for
repeated blocks, repeated method names and unreferenced members, and read only where a search pointed. The defects below were found
by reading. No path was found on which applying a record throws.

## Defects

| Defect | Outcome |
| --- | --- |
| A desired state over 64 MiB threw on the control thread, which would halt each leader in turn. | It is sent in fragments. |
| One task could exceed the largest entry that Raft can replicate. | A task, and the settings, may take 32 MiB. |
| Nothing bounded the plans in memory. | Unfinished runs may have 3,000,000 tasks. Their bytes are not bounded. |
| A failing task that was frozen in every attempt was retried forever. | At most five extra retries. |
| Repeating `pause --ttl` with the same value did not extend the pause. | It restarts the countdown. |
| A step did not end when its worker was lost. | It ends at the fence or restart. |
| After a task fails under `step`, a resumed run with `--on-failure stop` behaves as with `continue`. | Open. |
| A receiver can be placed while its sender waits for a dependency, and keep memory that the sender needs. The run then hangs. | Open. |
| Fenced workers stay in replicated state, which grows with each new worker ID. | Open. |
| A worker whose report exceeds 64 MiB halts. | One result is bounded: a list of outputs over 32 MiB fails its task. That alone is not enough, because a new session repeats all results in one report, and 65 tasks with 1 MiB of variables each exceed a frame. Such a report is sent in fragments, paced by the connection, whose send queue would otherwise overflow in every session. |

## Structure

Shell quoting was written four times and missing in a fifth place. Recursive deletion and the stopwatch that excludes frozen time
were each written twice. Each now exists once. Two unused members are gone, and loggers, limit constants and the sandbox's error
messages follow the convention of the rest.

The block comparison found none of these. Of its 330 pairs, 324 matched by shape alone, and the first 80 were mostly option
declarations and constructors. Searching for the library call at the centre of a helper worked better.

## Left as it is

- `Attempt` has over 450 lines. It is one state machine, and freezing, breakpoints and timing are already separate classes.
- `ParallelTasks` uses virtual threads and returns nothing. The benchmarks' `ParallelCalls` uses a fixed pool and returns results.
- `Tokens` and the history checker each call SHA-256 themselves: `api` depends on no module, and the checker should not trust the
  product's digests.
- `transport` still spells milliseconds `Millis` instead of `Ms`. Many methods are a bare verb whose noun is their class, such as
  `Watchdog.feed`. A few class names occur in two modules, such as `ReplicaClient` and `SessionListener`.
- `coordinator.http.Futures` also serves `coordinator.storage`, and belongs in a package below both.
