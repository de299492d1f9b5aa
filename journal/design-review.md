# Design review

Models that wrote none of the code have reviewed it twice. The defects below were found by reading.

## What was read

| Part | Review |
| --- | --- |
| The epoch protocol on the coordinator and the worker | Both. No path was found on which applying a record throws. |
| All other production Java, the protobuf files, the web page, the Python SDK, the editor integrations, and the launcher, sandbox and packaging scripts | The second, without imports and modifiers. Changes made while it ran were read as diffs, up to commit 26eb8d0. |
| The test fixture, the history checker's `check` and `history` packages, and the benchmarks' Java apart from their workloads | The second |
| The simulator, the fault harness's driver and scenarios, the benchmark workloads, the examples, and most tests | Neither |

## Defects of the second review

Unless a row says otherwise, a test failed before the fix.

| Defect | Outcome |
| --- | --- |
| The command line ignored errors on standard output. It exited with 0 on a full disk, and `logs --follow \| head` never ended. | It fails, or ends. |
| `run` found an unusable `--output-directory` only at the download, and then deleted its temporary cluster with the outputs. | It checks before submitting. |
| The size limiter could truncate a log over 64 MiB after its tail had been appended. | A completed log is left alone. |
| A machine counted as drained while it had the only copy of a failed attempt's log. | The drain waits for every bundle that repair moves. |
| `restart --source DIRECTORY` reached only some of the tasks that read files in it. | It is refused. |
| A pending Ninja edge that was up to date was skipped despite `restart --command` or `--env`. | It runs. |
| Restart Frame ignored a fix that was saved before the editor attached. | It applies the fix. |
| The Java front ends rounded published numbers to doubles, and the web page rounded integers over 2^53. | They keep every digit. The web page's assertion was not run before its fix. |
| `print results.test/app` returned another field, because `/` was not escaped in the JSON pointer. | It is escaped. |
| Replacing one's own token could take effect, lose its reply and then fail with 401, without showing the new token. | The outcome is reported as unknown, and the token is printed. The printing has no test. |
| One task could make its worker buffer 1,024 requests of 4 MiB. | Further requests wait once 16 MiB are buffered. |
| A task that itself filled the disk was retried forever. | The retries are bounded. Not reproduced by the reviewer. |
| Completion and repair had different definitions of a final output, so a run could succeed with one lost. | Both call `TaskGraph.hasFinalOutput`. Not reproduced by the reviewer. |
| A worker with no slots could be given a task when the scheduler overcommitted. | It matches no task. Not reproduced by the reviewer. |
| The history checker excused a lost artifact by any restart upstream, even an earlier one. | Only a later loss upstream excuses it. Not reproduced by the reviewer. |

## Defects of the first review

| Defect | Outcome |
| --- | --- |
| A desired state over 64 MiB threw on the control thread, which would halt each leader in turn. | It is sent in fragments. |
| One task could exceed the largest entry that Raft can replicate. | A task, and the settings, may take 32 MiB. |
| Nothing bounded the plans in memory. | Unfinished runs may have 3,000,000 tasks. Their plans may take 1 GiB, or an eighth of the heap. |
| A failing task that was frozen in every attempt was retried forever. | At most five extra retries. |
| Repeating `pause --ttl` with the same value did not extend the pause. | It restarts the countdown. |
| A step did not end when its worker was lost. | It ends at the fence or restart. |
| After a task fails under `step`, a resumed run with `--on-failure stop` behaves as with `continue`. | The leader stops the run after the resume, with a record of a new kind. Stopping it in the resume itself would be simpler, but a replica of 0.1.0 would silently diverge, and an old log would replay differently. At the new kind it stops instead. |
| A receiver can be placed while its sender waits for a dependency, and keep memory that the sender needs. The run then hangs. | [Fixed later](scheduler-liveness.md). |
| Fenced workers stay in replicated state, which grows with each new worker ID. | [Fixed later](retention.md#fenced-workers). |
| A worker whose report exceeds 64 MiB halts. | One result is bounded: a list of outputs over 32 MiB fails its task. That alone is not enough, because a new session repeats all results in one report, and 65 tasks with 1 MiB of variables each exceed a frame. Such a report is sent in fragments, paced by the connection, whose send queue would otherwise overflow in every session. |

## Structure

Each of these was written at least twice, and now exists once:

- shell quoting, recursive deletion, emptying a directory and syncing a file;
- the stopwatch that excludes frozen time;
- starting a child `freezeframe` process;
- reading many runs, a task's name, and whether a run is a Ninja build;
- the media types and the backtrace timeout.

The search for a source's readers has left `UploadService`, and `Futures` has moved below the packages that use it. Three unused
members are gone. Loggers, limit constants and the suffix `Ms` follow one convention, and three classes no longer share their name
with an unrelated one.

A comparison of blocks found little of this. In each review about 98% of its pairs matched by shape alone, such as option
declarations and constructors. Searching for the library call at the centre of a helper worked better. Two of the defects, the drain
and the final outputs, were one rule written twice in different words, which only reading finds.

## The `ninja` module

The manifest parser has left `workflow`, and the planner has left `client`. The aim was a module that only clients use. That failed
for dyndep files, which tasks write during the run and the leader parses with the manifest's lexer. The coordinator therefore depends on
the module, and `ImportRulesTest` confines it to the package `ninja.manifest`, which may not use the client.

## Left as it is

| Candidate | Reason |
| --- | --- |
| `Attempt`, `LinuxSandbox` | Each is long, but is one state machine. Freezing, breakpoints and timing are separate classes. |
| `BlobStore` | Eviction is close to a second job, but shares the index and its lock with every other method. |
| `ProtocolWarmUp` and `ApiCluster`; `ControllerWarmUp` and `SubmissionsTest` | They share three one-line methods of `ControlThread`. |
| `OverlayWorkspace` and `PrivateWorkspace` | They share the signatures of their interface. |
| `SimulatedLogStorage` and `FakeLogStorage` | They share signatures and about five lines, and model time differently. |
| The two C task programs | They already share their protocol code in a header. |
| `WorkflowPaths.normalize` and `FileTrees.canonicalizePath` | One refuses a path that leaves its directory, and the other must keep it, as Ninja does. |
| `ParallelTasks`, `ParallelRanges` and the benchmarks' `ParallelCalls` | They use virtual threads for I/O, a few ranges for computation, and a fixed pool. |
| SHA-256 in `Tokens` and the history checker | `api` depends on no module, and the checker should not trust the product's digests. |
| The record `run_stopped_epoch` | Nothing writes it, but a log of 81491b7 can contain it. |
| The gate of `CallDispatcher` has no logged transition | It follows the stage of `FreezeControl`, which is logged. |
| `ReadLease`, beside a worker's lease | It is the term of `fcntl(2)`, and another name would hide that page. |
| The gates of `TaskProbe` and the workloads | They are files that a test's task waits for. In the product, a gate is only the one of `CallDispatcher`. |
| `DrainProgress` imports `storage.maintenance`, and `storage` imports `http` | It builds an API document, and `storage` uses only the router. |
| `RetentionConfig` in `transport.config` | It is part of the node's properties file, which that package parses. |

Still open:

- A run's history and command results grow with every command until the run is deleted.
- `LayerWriter`, `UploadService` and `PlanBuilder` are tested only through their callers.
- Some methods are a bare verb whose noun is their class, such as `Attempt.reconcile`.
