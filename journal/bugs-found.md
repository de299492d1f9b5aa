# Bugs found

| Bug | Found by | Fix |
| --- | --- | --- |
| An attempt ran twice under one number. A repeated hello was answered with an empty desired state before the session's first frame, so the worker destroyed its attempts and the next frame recreated them. | Simulator, 24 of 10,000 seeds | The empty frame is sent only after the first one. |
| A run failed early and replicas diverged. The cached set of tasks blocked by a failure kept the successors of a blocked receiver that had finished anyway, which a replica restored from a snapshot did not. | Simulator, 23 of 8,000 seeds | The cache is cleared when a blocked task changes phase. |
| A run hung. A receiver waited for the closed channel of a failed sender whose log was lost, and only succeeded producers were rerun. | Simulator, 2 of 10,000 seeds | `artifacts_lost` accepts a failed attempt. |
| Replicas diverged. The same cache went stale when a task stayed failed but lost its closed channels. | Simulator, 1 of 100,000 seeds | The cache is cleared at any change of a failed task. |
| Replacing a replica failed. The leader began copying while the replacement was still in its start-up guard. | `RaftReplicaTest` | The leader waits until the replacement takes part in Raft. |
| A deposed leader sometimes deposed its successor, because its request to step down started an election. | Failover measurement on real processes | It steps down through a vote request that cannot be granted. |
| A superseded task executed for an instant after its successor had started. Its machine had been paused, watchdog included, until it was fenced. Nothing of it was delivered. | History checker, on separate machines | None is possible on that machine. The [promises](../docs/concepts/promises.md) state the exception. |
| Just after a 9 s partition healed, a frozen run's cut named a reachable worker's parts as unreadable. The leader asked each worker once, on a pooled connection. That connection had probably reached its 10 s TCP timeout; the error was not logged. | `F1PartialFreezeIT`, once in six runs | A reachable worker is asked again on a new connection. |
| A request to a leader that lost power waited for its whole read timeout, 75 s for an inspection, although the cluster was back. The connection was never closed, and the client's TCP keepalive has the system's default idle time. | The load driver's log, on separate machines | The client sends TCP keepalives; see [client-failover.md](client-failover.md). |
| `exec` reported an unknown outcome on a healthy cluster. A cold follower took over 200 ms to redirect it, and the client aborted the request as soon as another replica said that it led. | `BacktraceAndExecIT`, once | A request that cannot be repeated is not aborted once it has been sent. |
| A Ninja build succeeded with an output built from a corrupt input. Layers had begun to hard-link the store's blobs, and a reused layer is not verified again. | History checker, in 5 of 5 corruption faults | Blobs are copied into layers again. |
| A run failed on a briefly full disk. The task exited with an empty log about 30 ms before space returned, so the worker probably saw no sign of the cause and granted no retry. | History checker, once | A failure is retried if any check since the launch found the disk full, and checks are 200 ms apart instead of 1 s. |
| Tasks ran twice without any fault. A worker filled its own disk with the copies of 200 attempts' inputs. | History checker, in CI | [Attempts wait for space](data-path.md#copies-of-inputs). |
| A task read a corrupt input, and its output was accepted. The store's file was overwritten while it was linked into the sandbox. | History checker, in 3 of 28 runs | [Linked files are leased](linked-inputs.md). |
| A discarded copy counted as durable again once a task had fetched the blob, although that file was not synced. | Reading the code | The pin stays damaged until it is repaired. |
| `drain` reported `drained` while one of the two other copies was on a dead worker that had not been fenced yet. | Reading the code while adding the drain check; reproduced on a local cluster | It waits until the machine has been removed as a holder, which needs two reachable copies. |
| A run's elapsed time was wrong (0 ms, or 42 minutes for a run of seconds) while the replicas' wall clocks jumped. | `list` after the same run | Open. |
| A build kept a stale manifest after an edit during its generation, if the file was in the build directory or newly listed. Ninja 1.11.1 misses such an edit too. | Review; `ManifestRegeneratorTest` | Both count as edits. A generator that changes its own input costs one more generation. |
| A restarted edge did not execute, because a manifest merge gave it a new verdict. The simulator's check had exempted merges. | Review; simulator, seed 1,096 | Unfinished tasks that could reuse no result keep `must_execute`. |
| A restarted producer waited without end for the disk space of its suspended consumers. | Review; `InputSpaceIT` | A lost attempt supersedes its suspended descendants. |
| An open `exec` session kept running among a suspended attempt's superseded inputs. | Review; `EarlyCutoffIT` | The suspension kills it. |

## Changes to the fault tests

A model that wrote neither change read both.

- `RecordedRun.lacksOnlyLostAttempts` is as strict as before. It decides only when the driver resumes, and the partial status is still
  checked. Attempts of a fenced or restarted worker stay missing by design.
- `check --suspended` changes nothing unless it is given, and the wake-up that it exempts cannot be prevented on that machine. On the
  named machines it is weaker than it needs to be: it does not require that the attempt was superseded, so a last, short execution
  after 10 s of a freeze would escape P1. Each wake-up that the report counts therefore has to be examined.
  It has since been tightened: the history must show that the attempt had been superseded before the wake-up. A model that did
  not write that change read it and accepted it.
