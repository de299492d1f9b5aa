# Audit of the documents' promises and caveats

At commit 897d5b6f a model listed every promise in the documents, 14 contradictions between them, and 58 caveats. A model reviewer compared
that list with the documents after the fixes. This was reading, except for the three new known issues, which tests reproduce.

## Contradictions

| Subject | Outcome |
| --- | --- |
| Redirects | Both pages now say that a client follows one to a leader that a configured replica names. |
| A pause changes no result | The promise stays. Its exceptions are known issues. |
| An outage reruns nothing | A right result comes first, so the promise names the disturbed task as an exception. |
| Progress with a quorum | The promise stays, and `restart-with-one-replica-down-has-no-leader` is a known issue. |
| Process groups when a worker dies | The table and the promise agree. |
| The state `lost` | Added to the HTTP API's list. |
| The cut of a frozen run can be read | The promise stays. The loss of a worker before its backup is a known issue. |
| The blob store's version | It is 3. The internals said 2. |
| Compilers do not mix | The fallback is deleted. What remains is `unobservable-script-mixes-program-versions`. |
| A result that saw a full disk is discarded | The promise stays. Its exceptions are known issues. |
| Distinct PIDs | A [design limit](task-pids.md): the PIDs are finite, so a task can outgrow its range. No test shows a collision. |
| No task reads a key | True with namespaces, which are now required by default. What remains is `task-without-namespaces-reads-credentials`. |
| Build directories open as they are | They do. The upgrade steps say that the first build is a full one. |
| The bound on reruns | It now also names lost artifacts and the order of writers, which a right result requires. |

## Caveats under default settings

| Outcome | Caveats |
| --- | --- |
| Fixed, and gone from the documents | A message lost by an interrupted `receive`; unread copies never checked; success with lost final outputs; one copy of a superseded log; outputs missing after an interrupted download; a sandbox deleted under a shell; a toolchain that changes on every worker; a test that misses an unnamed output; credentials in large files; a readable join token; a revoked token's open sessions |
| Narrowed, and known issues | Deadlines missed in short pauses; brief disk shortages; killed background jobs; keys without namespaces |
| New known issues | [A loop of sleeps](bugs/short-pauses-shorten-countdown-loop.md), [programs that scripts start](bugs/script-mixes-program-versions.md), [large hard links](bugs/write-separates-large-hard-link.md) |
| By design: the user asks for it | `exec` edits a frozen task; a command without an epoch; a local cluster's simulated machines; `cache: true` |
| By design: stated limits | The middle of a log over 64 MiB; retention; the number and age of failed sandboxes; nothing is rebuilt for a finished run that has lost both copies |
| By design: tasks run on other machines | Writes outside the uploaded directories; owners, attributes and directory order; files that describe the machine; serial tests beside others, each in its own sandbox |
| By design: the security model | Roles apply to the whole cluster; other programs' secrets are uploaded; tokens do not expire; certificates cannot be revoked |

## Promises that gave way to others

- More tasks run again after a pause: those in a call of the task API, programs that start others, and scripts that read a clock after many short pauses.
- A receiver whose `receive` has timed out is no longer spared by a restart, and a drain can restart a receiver that holds its sender's memory.
- An edit of an undeclared source no longer reruns an edge that has changed that file. That is what `ninja` does.

## Limits without a test

- A machine that wakes after it was suspended and fenced can execute superseded processes briefly.

## Checkers

`DisturbedAttempts` follows the product's rule, so it accepts more than at 897d5b6f: two long stops that add up, a stall, and an attempt that was
killed before its next heartbeat. On one host, recorded process lifetimes bound each of these, and a partition counts as no stall. It stays looser on
separate machines, and for an attempt whose processes the monitor has not seen.

One run of `RandomFaultsIT` at a load of 150 failed on a true report: the attempt was stopped twice, and killed between its first heartbeat and the record of its start,
so the checker missed the first stop. It now takes such a start from the monitor's lifetime of the process. The records of that run then pass.

## Changes to existing tests

A model reviewer that had not written them read the changes since d67c78b5, and three earlier ones.

| Test or checker | Verdict |
| --- | --- |
| `TransitionChecker`, `MessageChecker` | They had become looser: any empty poll excused a rerun, and a sender with an unconfirmed timeout could end a stream. Both conditions are back, beside the new check of abandoned senders. |
| `ProgressCheck`, `CommittedState` | The same comparison, now at one log index and within 50 ms. The old one could read a replica before it had applied a committed record. |
| `CheckedEndpoint` | It only forwards new methods. |
| `SystemCallHandlerTest#stopsAThreadThatWaitsForTheHandler...` | The old test required the interruption that caused a wrong `EINTR`. The new one requires one answer and no execution after it. A stop now waits for the handler, which is a recorded cost. |
| `DisturbedAttemptIT#watchdogWhoseSleep...` | The old test required a rerun, which an extended `sleep` does not need. It keeps its assertion with `usleep`, and `#pauseDoesNotShortenTheSleepOfAWatchdog` covers `sleep`. |
| `DisturbedAttemptIT#receiverWhoseSleepAPauseHasShortenedKeepsNoTimeout` | The same reason and the same assertion. It now passes by the rule for tasks that may precede a receiver, and no longer needs the rule for a later `receive` that times out. |
| `UpstreamRerunTest#receiverOutlastsASaveOnAWorkerThatReachesOnlyTheLeader` | Looser: its timeout rose from 3.3 to 4.2 s when the detection became slower. The old values fail, and are back as a known issue. |
| `NinjaNestedBuildsIT#nextBuildUndoesAFailedOverrideOfExtractedSources` | Its edge now writes a second file, since a fix was partly undone. The original case remains as a known issue. |
| The nested builds of `ToolchainIT` | Their fix was undone. Two tests are now known issues with the same assertions. An incremental variant and `#upgradeRebuildsOnlyTheOutputsOfANestedMakeThatAlwaysRuns`, which those issues cover, are removed. |
| `FaultyDisk` | 128 isolated free blocks now keep their backing, so that a directory write does not abort the journal. The existing tests that assert no failed sync write 4 MB, which those cannot hold. No assertion has changed. |
| Former known issues in `AttachedDebuggerIT`, `CompletedCallIT`, `DisturbedAttemptIT`, `NinjaNestedBuildsIT`, `NinjaSourceEditsIT`, `OverdueCommitIT`, `ToolchainIT` | Apart from that watchdog, their scenarios, limits and assertions are unchanged. |
| `ActionCacheIT`, `RootObservationTest`, `UnreachableSenderTest`, `UpstreamRerunTest`, the other edits of `NinjaNestedBuildsIT` and `AttachedDebuggerIT` | More cases or assertions, or extracted methods |
| `ImportRulesTest` | Looser by one package, on purpose: the worker parses dyndep files with `ninja.manifest`, as the coordinator does. The old rule would need a second parser. |
| `InterruptedCallTest#completionBesideAPossibleTracerDisturbs` | Looser. `make -v` and `perl -e 1` start no tracer, and required a rule that [was undone](bugs/short-pause-reruns-make-with-blocked-writer.md). What it covered has tests in `CompletedCallIT`, one of them the known issue `resumed-writer-stays-traced`. |

The fault tests of CI pass `--shared-host`, so they accept a move or a duplicate without an injected cause, and only count it. [The reason](late-attempts.md#the-fault-checker) is that load can make a worker slow.

### Since 222f3253

A model reviewer that had not written them read these changes.

| Test or checker | Verdict |
| --- | --- |
| `MessageChecker`, `PromiseChecker`, `CutCheck`, `DeliveryCheck` | Looser, because [replays](replayed-senders.md) change the promise: a receiver may keep an earlier attempt's messages, and be ahead of its sender while it awaits the replay. `ReplayChecker` compares the payloads and the causal order instead, and `InjectedDefectTest` shows that it can fail. |
| `TransitionChecker` | Accepts three more causes of a rerun: an expired suspension of a sender, an unobserved result of an attempt that has outlived a source, and an unrepeated replay. All follow from the design. It accepts every abandonment of a replay, so only the deterministic graphs of `ReplayTest` find a needless one. |
| `SimulatedFiles` | Looser: a live attempt may have read a [replaced source](spared-live-edges.md). Its result is checked as before. The worker's guard is covered only by `ReplacedSourceGuardTest`, `ReplacedSourceHoldTest` and `NinjaRestartIT`. |
| `SimulatedWorker` | Looser: a handover ends after 15 s, as a real one does. That had hidden [a bug](worker-failures.md), which now has a scripted test. The timeout stays, because the simulator copies no part of a cut to a peer, so a worker with a pending copy would never leave. |
| `TimeoutChecker`, `CompletedCallIT`, `DisturbedAttemptIT`, `DebugRoutesTest` | Stricter. |
| `RestartRaceTest#endOfStreamCountsAsConsumption` | The restarted sender now sends a message, since an identical one keeps its receiver. The assertion is the same. |
| `ExecBesideStatTest` | The old case keeps its assertions. The new one, with a signal breakpoint, permits a disturbance that does not affect a success. |
| `ClockStubTest` | Its offset is 30 s instead of 400 days, which still exceeds 32 bits in nanoseconds. |
| `CpuShareMeterTest`, `RpcTest`, `ImportRulesTest` | They follow the product: stolen time counts for five minutes, retained connections are gone, and there is a new module. |
| `ThreadedTaskIT` | The waiting thread of a known issue now starts before the pause. |
| The other changed tests | New parameters, selectors or cases, or extracted classes |

The review also simulated 9,227 new seeds that combine replays, reuse, contention, moves, quotas, small steps and SIGTERM. In a part of them, crashes were aimed at replays and their receivers, and 268 prefixes were repeated after the loss of a replay. No seed violated a safety property.
Eight exceeded the 2 minutes of `ProgressCheck`, and finished later. In the two that were traced, a computation of up to 8 s had begun at 5% of a machine's speed, so `--replays --speculation` can report a false lack of progress.

### Six tests since 817b4cac

A model reviewer that had not written them read these changes.

| Test | Verdict |
| --- | --- |
| `DebugCycleIT#withTheCgroupFreezer` | Had become looser: once ptrace stopped the tasks, it lost its only assertion on cgroups. It now requires a cgroup with processes for each bystander. `CompletedCallIT` covers a frozen cgroup. |
| `shortPausesChangeNoResultThroughALoopOfSleeps` | Had become looser: its pauses followed each other at once, so the next sleep might not begin, and a product without virtual time could pass. The task now runs for 200 ms after each. Sleeps and pauses rose from 1.5 to 1.9 s, which keeps the margin. This was found by reading, and not shown with such a product. |
| `CutBackupIT` | Stricter, but for the queue that no peer has space for, which [cannot have a second copy](freeze-without-waiting-for-copies.md). |
| `UpstreamRerunTest` | Three pollers must no longer run again, and three known issues now pass. One timeout rose from 5 to 13 s, since the message also takes 11 s without a fault, and the [run's clock](run-clock.md) extends no such timeout. A rerun that waits for its pool may now hold a receiver, so that test bounds the attempts instead. |
| `NinjaSourceEditsIT` | An edge that is no function is now [left to `ninja`](ninja-local-edges.md), so the tests compare the sources with those of `ninja` instead of requiring a refusal. Every assertion that an edit is kept remains, except in one test of a deleted field. Seven tests that ignored the exit code now check it. |
| `InstantTask` | Its empty methods moved to a base class. |
