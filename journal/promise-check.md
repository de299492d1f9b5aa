# The independent promise check

The simulator runs the protocol classes, but no real process, socket or disk. The check in `testing/faults` covers those. It was
written from the promises and the user documentation, by a model that wrote none of the product.

## Design

**Records as ranges.** A line per heartbeat would be 9 million lines for 30,000 tasks over five minutes, at one per second. A task
instead rewrites its last line in place, and starts a new one after a gap of three ticks. A killed attempt still leaves its last
heartbeat, and the message counts at each freeze stay on record. F1 with 3,000 tasks compresses to 361 kB.

**Namespaces, not proxies.** A TCP proxy acknowledges what it does not forward, and cannot tell which node a loopback connection
comes from. Routing rules between network namespaces drop real packets in either direction, need no root, and give each node a tmpfs
that can fill up. A tmpfs says nothing about `fsync`, so power loss is tested only on separate machines.

**Progress by counting causes.** Predicting the exact set of reruns would copy the coordinator's logic into the checker. It bounds
them instead: one per restart or lost attempt upstream.

## Ninja builds, drains and deletions

A second comparison of the documents with the checker found these gaps.

| Promise | Before | Now |
| --- | --- | --- |
| A step lets only its task execute; `restart --source` supersedes every reader | Checked, but no test showed that the check can fail | Tested, and counted in the report |
| P1, P3, P5 and P6 hold for a Ninja build, undeclared headers and outputs included | Outside the history | Checked |
| No output mixes two versions of a header; an edge whose depfile lacks the header is spared | Not checked | Checked for every attempt |
| A listed artifact is on two machines | Not checked | Checked in every listing |
| A drained machine has no live task and no needed copy, and a drain reruns nothing | Undone after at most 2.5 s, and recorded as an outage that excused reruns | Awaited beside the faults, and checked |
| Only finished runs are deleted; collection frees their copies and no others | Not recorded | Checked |

The Ninja edges run the same task program as the workflows, so every existing check applies to them. Comparing a real compiler's
output with local `ninja` would not do: a superseded attempt writes the same bytes as its successor.

Besides the unit tests, which break a sample history, one local run used a product with three defects. Sparing every edge that has
a depfile, reporting `drained` at once and never unpinning gave 292 violations, and each defect was named under its own promise.

- **`drain` counted a dead worker's copy.** With an artifact on machines 1 and 3, and the worker of 3 killed, machine 1 was `drained`
  as soon as machine 2 had a copy. This was found by reading the code behind the next item, and reproduced on a local cluster.
- **The first holder check was wrong.** It demanded two machines in every listing, and failed 0.6 s after a wiped worker had rejoined,
  when the leader had truthfully removed that holder. One machine is now allowed for 60 s after a recorded disk loss. A model that
  did not write the exemption accepted it, and asked for that time limit.
- **Counting causes hid lost artifacts.** The same reader noticed that any restart upstream, even one before the task had started,
  excused the recomputation of a saved artifact. Now only an upstream attempt that may have been lost afterwards does, and an output
  that a consumer has read counts as saved even if no listing showed it.

## Many inputs, logs and idempotency keys

A third comparison with the documents found these gaps.

| Promise | Before | Now |
| --- | --- | --- |
| P5 and P6 hold for a consumer whose inputs are prefetched, proxied or mounted | The task program accepted 128 inputs, and no workload had more than eight | Two links of 1,200 inputs and about 17 MB |
| A task succeeds only once its log is durable | No task wrote a log | Compared with the final attempt's stamp |
| No task finishes while its run is paused | Only execution was checked | The statuses of one paused epoch must count the same successes |
| Repeating an idempotency key creates no run | Only when a reply happened to be lost | Repeated for every small workflow |

The fan-in workload puts up to 200 launching tasks on a worker. Two of its first three complete runs, each with nine or eleven nodes on
three saturated cores, reported reruns that no outage explains: 16 and 7. Each time they were on one worker whose lease had lapsed and
had been renewed seconds earlier. The artifacts were right. Two experiments that only stopped the coordinator or workers did not
reproduce it, and no log said why an attempt was retried. The coordinator now logs the cause.

A delayed watchdog could act on an expiry after the lease had been renewed, and kill tasks that ran under the new lease. Commit d01aa42
fixes this stale expiry, and `WatchdogTest.ignoresAnExpiryThatARenewalHasOvertaken` tests it. It is not proven to be the cause of those
reruns.

F2's 49 small builds used the large run's tick of 1 s and ran once each, so the slowest of them set the scenario's length. They now
have their own tick and are repeated until the race ends.

## Timing F3's kills on separate machines

The first scripts polled the run's history and took the replica's pid from `nodes`, which omits it when a replica does not answer
within a second. A script on each replica's machine now finds the process in `/proc` and follows its log. A kill counts only with
this evidence:

| Phase | Kill | Evidence |
| --- | --- | --- |
| Before the commit | Both followers are stopped, and the leader dies once its Raft log has a new command | The restart's ID is in that log and in no follower's, and was not applied |
| After the commit | 20 ms after the leader logs the restart | The next leader starts after the restart and before that epoch is frozen; the client has no acknowledgement yet |
| While pending | 1 s after that line | The next leader still answers `pending` |
| After the acknowledgement | As soon as a consumer is running again | The client had the acknowledgement, and some new attempts had not started |

## On separate machines

Commit 80debff, default timeouts, the signal freezer. There were 24 virtual machines on a tunnelled network: 3 replicas, 20 one-core
workers and the driver, which ran `drive random --clients 16 --groups 4` for eight and a half minutes.

| Fault | Count |
| --- | --- |
| SIGSTOP of a node for 0.5 to 2.5 s; of a worker for 8 to 19 s | 139; 38 |
| Wall clock stepped by up to an hour | 116 |
| SIGKILL of a worker | 29 |
| Power loss of a replica; of a worker; of all replicas and all workers, one group right after the other | 13; 3; 2 |
| Partition into two sides; one-way partition (one of each for 20 s) | 6; 7 |
| Machine paused (one for 22 s) | 7 |
| Machine destroyed | 1 |
| Total | 361 |

There were no violations, also at a clock tolerance of 20 ms and without `--suspended`. All 158 runs succeeded. The history has 6,746
attempts of 4,424 tasks, 909 frozen epochs, 978 complete cuts, 352 restarts, 325,581 messages and 4,776 verified artifacts, and
compresses to 1.3 MB.

The check was repeated on commit 0a3a1c0, with 23 machines and 363 faults of the same kinds, and 16 drains besides. Again there were no
violations, without `--suspended`. All 173 runs succeeded, with 7,441 attempts of 4,844 tasks, 913 frozen epochs, 373 restarts and 5,172
verified artifacts. This time the destroyed machine was not replaced. Beside them, 24 Ninja builds of 42 edges were all byte-identical
to local `ninja`; the history checker does not see those.

The closing check ran once, on commit e828c8a and 24 machines, with about 275 faults of the same kinds; one machine lost power for good.
There were no violations, without `--suspended`. Its 157 runs include 52 Ninja builds. The history has 978 frozen epochs, 320 restarts,
of which 63 replaced a source, 136 steps, 17 drains, 157 deletions and 4,572 verified artifacts.

### With the fan-in workload

Commit 233e580 was checked once, on 24 machines, of which 20 had one core and four workers each. The driver ran for six minutes with
`--seed 7 --clients 12 --ninja-clients 4 --fan-in-clients 2 --groups 4`.

| Fault | Count |
| --- | --- |
| SIGSTOP of a machine's nodes for 0.5 to 2.5 s; of its workers for 8 to 19 s | 97; 29 |
| Wall clock stepped by up to an hour | 84 |
| SIGKILL of a machine's workers | 22 |
| Power loss of a replica; of a worker machine; of all replicas and all workers | 5; 6; 2 |
| Partition into two sides; one-way partition (one of each for 20 s) | 11; 1 |
| Machine paused (one for 22 s) | 2 |
| Permanent power loss of a worker machine | 1 |
| Total | 260 |

There were no violations, without `--suspended`, and no node exited by itself. All 87 runs succeeded, 25 of them Ninja builds. The history
has 8,973 attempts of 7,024 tasks, 21 attempts with over 1,000 inputs, 579 frozen epochs, 589 complete cuts, 243 restarts, 76 steps,
11 drains, 87 deletions, 7,318 verified artifacts and 1,408 verified logs. No disk was wiped, rolled back or filled.

The workers logged 125 lease lapses. The coordinators logged retries of nine tasks, in 66 lines, because each replica logs a retry and
repeats it on replay. All had the cause `LOST`: "killed because the worker's lease had expired". The line names no attempt, but the
records match three groups of attempts, each of which stopped on one machine seconds before its recorded outage. Reruns after a
restart do not produce that line. `ProgressCheck` found no unexplained rerun, but it only bounds reruns by restarts and outages, so
frequent outages can hide a spurious one.

The same check was repeated on commit 9766b6a, which changed a log record: 263 faults, 107 runs, 11,988 attempts and no violations.

## F1, F2 and F3 at full size

Commit 6121286, with 2,000 workers on 200 two-core machines and a tick of 1 s. Each scenario ran once, and none had a violation.

| | Tasks | Faults and results | Cut counters compared | Messages | Compressed records |
| --- | --- | --- | --- | --- | --- |
| F1 | 30,301 | Three machines (30 workers) were isolated. `missing_tasks` named exactly their 450 tasks. The longest queue had 60,009 messages. | 180,000 | 2.3 million | 4.7 MB |
| F2 | 30,644 in 50 runs | Two clients raced on the run with 30,000 live tasks. In all runs, 1,098 commands were accepted and 204 were stale. | 2,525,820 | 10.0 million | 21.6 MB |
| F3 | 30,289 | 700 consumers had finished, 700 were running and 600 had not started. The leader was killed in each of four restarts. | 338,800 | 3.4 million | 6.0 MB |

The highest resident memory of any worker was 165 MiB, on a machine that F1 isolated; the median peak was 124 MiB. A kill from outside
arrives seconds late. That does not matter before the commit or while the restart is pending, because a partition holds those phases
open, but the other two kills probably came after their phase had ended. The local harness kills without that delay.

F1 passed again at that size on commit fbf08cd. F2 was not repeated, and the repetition of F3 is void. The script that kills the leader
crashed on one replica, so only the first kill happened, and the records were then copied while the tasks were still running. The checker
reported that the run had not succeeded, and 8,285 channels whose receiver had one or two messages more than their sender's record, as
copying at different times would cause. It reported nothing else.

All three passed on commit 0387160, with 2,000 workers on 200 two-core machines and no violations. An interrupted all-live run of 30,000
further tasks had been left on that cluster.

| | Tasks | Faults and results | Cut counters compared | Messages |
| --- | --- | --- | --- | --- |
| F1 | 30,301 | `missing_tasks` named exactly the 450 isolated tasks. The longest queue had 60,009 messages. | 180,000 | 2.0 million |
| F2 | 32,345 in 293 runs | 6,311 commands were acknowledged and 1,189 were stale. There were 2,904 frozen epochs and 674 restarts. | 2,554,644 | 4.6 million |
| F3 | 31,602 | The leader was killed in each of the four phases, and each kill has the evidence that its phase requires. | 354,400 | 3.0 million |

The peak resident memory of the processes that were live at the end was 172 MiB for a worker and 1,067 MiB for a replica.

## After source packs, the file of small blobs and the new sandbox setup

Commits 284dbac and 05177eb were checked on one host, with four or eight cores for each cluster. The harness found no violation in
`random` (five replicas, four workers, a lease of 5 s; seed 501 on both, 503 on the second) or in F1, F2 and F3 at their local sizes.
Scripts outside the repository compared real builds with local `ninja`, file by file:

| Check | 284dbac | 05177eb |
| --- | --- | --- |
| zstd (CMake and Meson), libgit2 and libuv, with pauses, two restarts, workers killed during the upload and the build and then restarted, and a killed leader | Identical | Identical |
| OpenBLAS (10,357 paths), with 88 pauses, two restarts, a killed worker and a killed leader | Not run | Identical |
| One worker's `objects/` and `small-blobs` overwritten, truncated and deleted during a build, and that worker killed during the download | Identical, three builds | Identical, four builds |
| curl, with an intact worker or the leader killed during the download | Identical | Identical, also with the leader killed during the upload |
| `restart --source` of a libuv header, and the next build | Identical | Identical |
| 21 incremental steps on libuv, including edits that keep size and time; 20 rounds of seeded edits to 1,500 files | Identical | Identical |
| libuv with faults, and the seeded edits, with all nodes running as `nobody` | Failed (see below), then identical | Identical |
| A cluster of f340903 with a finished and a paused build: artifacts, logs, download, resume, restart | Intact | Intact |
| 4,000 short edges with five failovers | Not run | Each executed once |

Commit 5ae433a, between the two, also passed seed 502, OpenBLAS and five of the other scripts. Power loss, clock jumps, separate machines
and the cgroup freezer were not checked, and no check aimed at the watchdog's exemption of starved tasks.

- **Packs broke the documented rolling upgrade.** With upgraded coordinators and client, old workers failed the upload as "missing or
  corrupt". With two of four upgraded, tasks stayed `running` for the whole minute observed. Such an upload is now refused and names the
  worker, and clients are upgraded last.
- **`SlowStopTest` breaks unprivileged sandboxes on its host.** A build as `nobody` failed with "cannot mount proc on /proc", and three
  workers started without namespaces. The first guess, a race in the new setup, was wrong. Run as root, that test mounts a FIFO over
  `/proc/PID/wchan` in the host's namespace, and meanwhile the kernel refuses every procfs mount in a user namespace. 05177eb still has it.
- **One test had become weaker.** `deletesABlobWithItsLastPin` had moved to a large blob, and nothing tested that small ones free their
  blocks. Both now have tests. The changes to `Disk`, `TaskFilesIT` and `EarlyInputsIT` are as strict as before, except that the last two
  no longer inspect or damage stored copies of 64 KiB or less.
- Two runs on 284dbac are void because of the scripts: one misread `nodes`, and in the other two checks shared a build directory.

## What went wrong

- **A fenced machine can execute.** In an earlier run, a machine was paused for 22 s with its watchdog. On waking, a superseded task
  wrote one heartbeat, 1.6 s after its successor had started elsewhere. It sent and received nothing. P6 is about visible outputs and
  held, but "a fenced worker executes nothing" is false, and no program on that machine can make it true. It is now a stated
  exception, which the checker grants only to machines that are named.
- **The driver expected every breakpoint to reach `frozen`.** It waited forever for tasks of a restarted worker (4 of 57 local runs)
  and of the destroyed machine (2 of the 158 runs above, which went on once an empty worker with the same ID had joined). Staying
  partially frozen is the specified behavior. The driver now resumes such a run, but only if every missing task is on a restarted or
  fenced worker.
- **That earlier run was abandoned.** The restart script took unreaped processes for live nodes, so half of the workers and two
  replicas stayed down, and 16 of 87 runs never finished. The remaining replica correctly kept waiting for the other two.
- A worker listens before it has registered its services, so peers briefly see "method is not registered". They retry.

## After input leases, the wait for space and the parent thread

Commit b2d3d09 was checked on twelve cores of one loaded host. The harness found no violation in `random` (seeds 6101, 6103 with five
replicas, and 6106), F1, F2 or F3: 225 runs, 16,285 attempts, 2,237 frozen epochs and 600 restarts. Scripts outside the repository found
four faults, which were open when the check ended:

| Fault | Reproduction |
| --- | --- |
| P5: a task reads a truncated input, and its output is saved. | Open a running task's linked blob with `O_RDONLY` and `O_TRUNC`, which breaks no read lease. 3 of 3. |
| `exec` reads a damaged input once the command has ended, because the leases are released then. | At an `after` breakpoint, overwrite the blob and run `exec -- cp input out`. The run succeeds with that output. 5 of 5. A held failure also shows the damage. |
| On an unprivileged worker, `exec` fails for an ended task that had an overlay, a Ninja edge included. The error is only a path. | Run the nodes as `nobody`, and join a failed edge. `discardVolatileMarker` cannot move a directory of mode 0. 0c9edee has this too. |
| A paused run makes another run fail, and so do long tasks of the same run. | On disks of 256 MiB, one frozen task per worker holds a copy of 100 MiB. A task with that input fails after 11 attempts and 269 s, and after 48 s on 0c9edee. |

| Check | Result |
| --- | --- |
| 52 cases of a blob that is overwritten, truncated or replaced while its consumer runs, is frozen, stepped, held, has a channel or is joined. As root, as `nobody` with 512 descriptors, and with shared machine IDs. | Nine showed the first three faults. In the others no read was wrong, also with a worker stopped for longer than `lease-break-time`. |
| 700 writes to the blobs of 48 consumers with 400 inputs each | 183 intact reads, and no lease or descriptor left |
| 1,809 corrupt copies of a directory input | At most two retries of a preparation |
| Copies that wait for space, with a pause of 25 s, a restart, a step, a cancel, and a ring of 22 tasks | No hang and no lost attempt. Copies that can never fit fail after 47 s and name their size. |
| SIGKILL of all workers under 70 frozen JVM and Python tasks, with namespaces | None executed |
| The same without namespaces | Only the 20 in a group that `timeout` had created, which is a stated exception |
| 3,000 short tasks and 15 kinds of exit, with and without namespaces, and signals to the workers | Each executed once with the expected code, and no parent thread or descriptor was left |
| Eight starts with a full disk, few inodes or descriptors, no namespaces or no overlays | The worker exited with the cause, or warned and ran |
| Data directories of 0c9edee with a finished and a paused run | Intact |
| zstd and libgit2 with pauses, a restart, a killed worker, a corrupt store and a worker without overlays, then rebuilt with another corrupt store | Identical to `ninja` |

No changed test is less strict. The waits of the transfer tests that rose from 10 s to 30 s check no promised time. Power loss, clock
jumps, separate machines, the cgroup freezer, and a ring whose copies can never fit together were not checked. The first two ring
workflows are void, because their tasks did not have to be live at the same time.

## After the fixes for those four faults

On 083fb7c, the harness found no violation in `random` (seeds 7101, 7103, and 7102 with five replicas, four workers, leases of 5 s and disks
of 256 MiB), F1, F2 or F3: 213 runs, 15,042 attempts, 2,069 frozen epochs and 532 restarts. The first start of seed 7102 is void, because two
harnesses built in one checkout at once. The four reproductions no longer save a wrong output or fail. The task behind the paused run was on
its 15th attempt after 360 s, and succeeded after the resume. Three gaps were open when the check ended:

| Gap | Reproduction |
| --- | --- |
| A paused run still makes another run fail if it holds the space in files that it wrote, since `InputSpace` counts only copies of inputs. | On disks of 256 MiB, one frozen task per worker has written 100 MiB. A task with a directory input of 100 MiB fails after 11 attempts and 48 s, and succeeds alone. 2 of 2. |
| An `exec` that is already running in an ended task reads damage, because the leases are closed without killing it. The result is discarded. | At an `after` breakpoint, start an `exec` that reads the input, overwrite the blob, and let it read again. 2 of 2. |
| After `O_RDONLY` with `O_TRUNC`, a task or an `exec` reads the truncated input until the next poll. The result is discarded, but P5 states no exception. | The 52 lease cases, of which the other 51 passed. |

No lease or descriptor was left after those cases and 700 further writes. Four frozen or held failures kept their 400 leases until a cancel,
deletion or restart, and then left none, as root and as `nobody`. No changed test is less strict. Power loss, clock jumps, separate machines,
the cgroup freezer and a ring whose copies never fit together were not checked.

## Stale results, the cache, graphs that grow and long pauses

Another comparison of the documents with the checker found these gaps.

| Promise | Before | Now |
| --- | --- | --- |
| A stale result is invisible, and returns only if its inputs are identical | Treated as superseded for good | Derived from what the attempt had read |
| Restored results and cache hits survive a failover | The leader was killed after a random delay | It is killed within a chain of 30 links, and the report counts the kills between two such results |
| `--rerun-consumers` executes every consumer | One test without faults | In every build of `reuse`, and in the simulator |
| P1, P5 and P6 hold for dependencies from dyndep files | Outside the history | `--dyndep-clients`, with all existing checks |
| Every discovered test runs on the current outputs | Outside the history | Each replaced source adds three tests, whose outputs are recomputed |
| A pause longer than the lease changes no result, and reruns only disturbed attempts | Pauses of at most 2.5 s, unless a fault prolonged one | `--long-pause-ms` |

`restart --input`, `--no-cache`, the purity rules, toolchains, `exec`, `profile` and incremental builds still have only their own tests.

### Three false violations

- **Restored results counted as superseded.** `RandomFaultsIT` reported attempts that "executed after the acknowledgement" although they had
  first started after it. The guess that the reply listed attempts which had not started, whose numbers were then reused, was wrong. Ten Ninja
  clients reproduced it in one of 29 source replacements: a generator that reads no header was listed as superseded, kept its attempt
  number, and its first consumers were then blamed. The reply has a second list, `stale`, which the checker had not recorded. A result that
  is not known to be valid when the readers are computed becomes stale, and is restored, as documented.
- **A disturbance was attributed to the wrong attempt.** The silence after an attempt's last heartbeat counted as a stop, so the one report
  went to a later attempt that an outage already explained.
- **A full disk discards attempts that are still launching.** At a load average of 75, eight of them wrote their first heartbeat up to 1.3 s after
  the recorded outage. Extending the outage would excuse every later attempt too, so the harness lists those that are assigned as it ends.

### Checks that had become weaker

Each row is a product with one deliberate defect. The simulator ran 1,000 seeds of `--reuse`.

| Defect | Old check | New check |
| --- | --- | --- |
| A worker thaws some tasks 2.5 s late, which disturbs them | No violation | Names the one reported stop, in the same history |
| `--rerun-consumers` is ignored | No seed fails | 414 fail |
| A restored result loses its second holder | No seed fails | 721 fail |
| A bundle with a log but no outputs needs no copies | No seed fails | 1 fails. The model had no logs before. |

A stop must now be covered by pauses of its run and outages of its machine or the coordinators, except for 1 s. That accepted all 57 disturbances
of the history with a load average of 75. On separate machines the allowance is 6 s, because `nodes` shows a silent worker only after 5 s.
Demanding two copies of every bundle was wrong: one with neither files nor a log has nothing to lose. The simulator had also never checked P5
for a result that a conflicting write makes stale in the record that saves it.

### Faults in the product

| Fault | Reproduction |
| --- | --- |
| `--rerun-consumers` spared consumers that were already stale, because the search ended at a pending task. Fixed. | Pause, `restart X`, `restart X --rerun-consumers`, resume. The simulator found it with seed 14. |
| A restart that removes a discovered test fails the run, although a clean build succeeds. The test's task stays in the graph, and CTest finds no such test. Fixed; see [CTest](ninja-builds.md#ctest). | Generate the list of tests from a source, and replace it with one that lists fewer. The workload only adds tests. |

### Results

All ran on one shared host, on twelve cores for two clusters, and none had a violation.

| Scenario | Seeds |
| --- | --- |
| `random` as in `RandomFaultsIT` | 1 |
| `random` with dyndep builds, three `reuse` clients and pauses of 20 s | 9102, 9211, 9212, 9213 |
| `reuse` | 9101, and 9204 with five replicas |
| `f1`, `f2`, `f3` | 9201, 9202, 9203 |

Together they have 16,337 recorded attempts, 1,962 frozen epochs, 31 pauses of over 10 s, 433 disturbances, 553 restarts, and in downloads 7,371
restored outputs, 2,436 cached ones and 714 of discovered tests. The leader was killed 12 times between two restored results and 6 times between
two cache hits. The simulator passed 6,000 seeds of `--reuse`, and 500 each of the default, `--storage` and `--contention all`.

On 24 virtual machines, 7e148ec1 then ran `random` with all these clients for six minutes, also without a violation. It had 213 faults on
single machines (kills, stops, clock steps) and 16 from outside: partitions, suspended machines, and power losses, two of them of all
replicas and all workers. The history has 113 runs, 16,384 attempts, 984 frozen epochs, 48 pauses of over 10 s and 339 restarts.

Two of 10,000 `--reuse` seeds (3272, 5744) then showed a wrong check in the simulator. A result that was restored after the order of two
writers had been revoked still counted as a consumer of the other writer. Only such writers are now forgotten, as a second reader required.

## Early replication, transfers through followers and the build summary

The history's outputs are too small for early replication, and it has no incremental build. Scripts outside the repository checked those on
ec57addb, once, on one loaded host with three replicas and four workers. They found no fault.

| Check | Result |
| --- | --- |
| Twelve outputs of 40 MiB, of which eleven change after 4 s: in place with the old time, through a mapping, by truncation, appending, renaming or linking, or into a directory. Four runs with a pause, two with a killed worker. | Identical to a local execution, with two intact copies on disk |
| An upload of 150 MiB and a download of those outputs, with a follower, a worker or the leader killed | Identical |
| That download with a stopped follower, a stopped worker, or every large copy of one worker corrupt | Identical. The stopped follower cost 30 s. |
| A restart of a producer during that download | The download failed and wrote no output. |
| 61 builds of 19 edges with undeclared reads, after seeded edits to contents, modes, links, directories, host files and outputs. 14 had a killed client or node, and 16 had no work. | Identical to a local execution |

On 687e6d64, `random` (seed 10901, with dyndep, reuse and long pauses), F1, F2 and F3 had no violation at small sizes on eleven network
namespaces. Power loss, clock jumps and the cgroup freezer were not checked.

On 24 virtual machines, 2a9d51d7 ran `random` with seed 10901 for six minutes, without a violation. It had 209 faults on single machines and 16 from
outside, among them two power losses of all nodes. The history has 108 runs, 16,381 attempts, 969 frozen epochs, 51 pauses of over 10 s and 342 restarts.

## Stops before the first heartbeat

`RandomFaultsIT` failed once on 687e6d64, at a load average of 200, with disturbances by stops of 43 s that the checker could not explain. The first
guess, that the harness had ended the outage of all five replicas too early, was wrong. The run had been paused for 42.7 s, across that outage.

The history has 129 tasks with such a report. The 20 that the failure names had all been stopped before their first heartbeat, and wrote it 1.02 to 2.06 s
after the resume. Other tasks of the same workers executed within 0.22 s. The checker accepted such a stop only if the first heartbeat followed within
1 s, although the program first has to be linked and to create its record. The reports were true, and the product was not at fault.

On two cores, `RandomFaultsIT` failed in the same way with a delay of 1.5 s, and `F2RacingClientsIT` with delays of up to 6.6 s.

A task now records when the kernel created its process, and the time until its first heartbeat is judged like a gap between heartbeats. No tolerance
changed. That also rejects a stop of a process that did not exist yet, which the old rule accepted. The gap can include the shell's wait on the start pipe,
so like the old rule it would not show a false report about a command that had yet to start. One history of F2 on two cores has 20 violations under the
old rule and none under the new one. One of `random` has none under either.

## Early starts, suspended attempts and merged manifests

`random` exercised none of the three. Its outputs had at most 1 MiB, every attempt wrote different bytes, so no suspended attempt could continue, and no
manifest had a generator. F3 suspends nothing either, because its running consumers have a channel.

| Promise | Check |
| --- | --- |
| Only a large output of a workflow is read before it is saved, and only on its producer's machine | Task listings and the tasks' records |
| That consumer succeeds only after its producer, and runs again if the producer does | Task listings, and the existing checks of P5 and P6 |
| A suspended attempt stays stopped until its producer has succeeded, and for good if an output differs | Its heartbeats, and the final outputs |
| A merge happens once, and keeps the run, its breakpoints and its pause | The run's history and status |
| Changed and new tasks execute, and removed ones have no outputs | The build directory |

The refusal of `step` and `exec`, the expiry of a suspension, and discovered tests across a merge have only their own tests.

Two checks had become weaker, and were corrected. The checker excused the loss of a large output even if another machine had read it.
`NinjaGeneratorsIT` no longer required that the generated header is spared by a merge.

The first run, on eleven network namespaces with 75 faults, had 4 early starts, 8 merges and 85 suspended attempts. The 56 with identical inputs continued,
and no other did. Its nine violations were one error in the new workload, which expected a new value from a task that no restart affects.

After an edit of the manifest, a command that is repeated with its idempotency key is refused. Without the key, it continues with a merged run or
starts another, and builds the right outputs.

## Full size

F1, F2 and F3 ran with 30,000 live tasks and 2,000 workers on 200 virtual machines.

| Scenario | Commit | History | Violations |
| --- | --- | --- | --- |
| F1 | 597c6deb | The report named exactly the 450 isolated tasks. The longest queue had 60,009 messages. | 0 |
| F2, with six cycles per racing client | 597c6deb | 451 runs, 4,509 frozen epochs, 1,026 restarts and 1,802 stale commands | 0 |
| F3 | 597c6deb | **It stalled** after its third phase, for [a defect of the scheduler](scheduler-liveness.md#pools-and-polling-receivers). | Not checked |
| F3, unchanged | b87b8d9e | Four leader kills, one in each phase, and 35,113 verified artifacts | 0 |

On 24 virtual machines, b87b8d9e then ran `random` with seed 10901, without a violation. It had 211 faults on single machines and 16 from outside. The history has
178 runs, 1,381 frozen epochs, 472 restarts, 174 early starts, 182 suspended attempts and 25 merges. No early consumer lost its producer's machine, so only the
simulator covers that.

## gdb, Bazel, growing runs, duplicates and placeholders

A model that wrote none of the product compared the documents of 69ac3ce9 with the driver. P1 to P6, drains, deletions and progress were
checked as before, and so were replays. These promises were not exercised under faults.

| Promise | Before | Now |
| --- | --- | --- |
| A freeze of 30 s or more discards nothing | The longest planned pause had 20 s | `--long-pause-ms 35000`, also for the new kinds but `gdb` and `speculating`. The report counts such pauses. |
| A duplicate freezes with its run, and only one result is visible | Only Ninja edges, in `slow`, whose one other fault is a killed leader | `--speculating-clients` and `--throttle`, beside every fault |
| No task's result comes from the zeros of a placeholder | No layer had 32 MiB | `--lazy-input-clients`. The harness counts the holes on the workers' disks at each fault. |
| An append takes effect once; a paused run starts it after the resume; it gets a replaced source | One test with a failover | `--growing-clients`, whose appends race with the debugger and are repeated |
| Under gdb only its task executes; leaving gdb freezes it; a new epoch or the loss of the client or leader only ends gdb | Tests and scripts without load | `--gdb-clients`. A session is recorded as a step. |
| Bazel waits through pauses, failovers and lost workers; a live action can be restarted | One test with a failover | `--bazel-clients`. The outputs are read from Bazel's directory. |

Every kind runs the same task program, so all existing checks apply to it. CI runs none of these options.

### Can the new checks fail?

| Defect | Result |
| --- | --- |
| Product: a placeholder is not filled on demand, and its early read is ignored | 169 violations in the Ninja builds, of P5 and P6 |
| Product: an append forgets the run's replaced sources | 95 violations in the growing runs |
| Recorded history: each resume of a Bazel run, or of a growing one, is 500 ms later | P1 and P3 |
| Recorded history: another digest for one output of each Bazel run | P5, in 14 of 14 runs |
| Recorded history: a restart in a Bazel run names the next attempt as superseded | P6 |
| Recorded history: the listings of speculative runs omit their two duplicates | P6 and progress, twice each |

`GrowthCheckTest`, `GdbSessionTest` and `LostCopiesTest` break the sample history for each new rule.

### Faults in the product

| Fault | Frequency |
| --- | --- |
| A gdb session that was cut off left a SIGINT pending. The task died after the resume, and its run failed. [Fixed](gdb-session.md). | 6 of 94 interrupted sessions, and none of 125 after the fix. Killing the client 15 to 450 ms into a session with `sleep` did not reproduce it in 30 tries. |
| After a client had disconnected during `continue`, the task ran again because it "was in read, which a stop interrupts". The result was right. It is not fixed: the documents now permit a rerun after a session that was cut off, and so does the checker. | 1 of those 125 |

### The rule for lost copies

The checker accepted no rerun of a saved output without a loss upstream, but the product reruns one whose copies have all been unavailable for 10 s.
The first proposal excused any two outages that overlap for that long. That would have covered a slow restart of all nodes, which is the fault that tests P5 best.
`LostCopies` therefore ignores the time of a coordinator outage. A second reader found that the union of all listings let a former holder and its replacement excuse a rerun, so
both machines must now be in one listing. Any two machines still count for an output that no listing has shown.

A shell that calls `exec` under gdb runs again, as documented. The checker accepts that only if the session began before the attempt's first heartbeat.

### The closing check on one host

Two clusters at a time shared eight cores with other work, at a load average of up to 190. [Separate machines](three-failures.md) have their own record.

```sh
# A, with seeds 411 and 421
testing/faults/run local random --workers 6 --clients 2 --ninja-clients 0 --fan-in-clients 0 --replay-clients 2 --speculating-clients 2 \
  --lazy-input-clients 1 --growing-clients 1 --gdb-clients 3 --bazel-clients 1 --long-pause-ms 35000 --throttle --rounds 2
# B, with seeds 412 and 422
testing/faults/run local random --coordinators 5 --workers 5 --clients 1 --dyndep-clients 1 --early-start-clients 1 --reuse-clients 3 \
  --frozen-restart-clients 3 --long-pause-ms 35000
```

| Commit | Scenario | Runs | Attempts | Frozen epochs | Restarts | Verified artifacts | Reported violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 9ac68e3f | A | 45 | 1,168 | 327 | 75 | 697 | 1, an error of the checker |
| | B | 17 | 2,705 | 159 | 49 | 2,628 | 0 |
| | F1, F2, F3 | 126 | 5,600 | 1,298 | 287 | 4,257 | 0 |
| 444d675d | A | 36 | 974 | 244 | 61 | 573 | **3, of progress** |
| | B | 11 | 1,386 | 74 | 34 | 1,365 | 0 |
| | F1, F2 | 115 | 1,614 | 1,173 | 266 | 939 | 0 |

On 444d675d, A and B had 16 pauses of over 30 s, 8 duplicates, 5 moves, 12 channels continued by a replay, 128 appends, 20 gdb sessions and 4 Bazel builds.
The workers of A had 1,234 placeholders, summed over the starts of its faults.

| Fault in those two | Count |
| --- | --- |
| SIGKILL of the leader; a worker; all replicas; all nodes | 3 each |
| SIGSTOP of the leader; a worker; a worker until it is fenced | 3 each |
| Partition of the leader; of a worker until it is fenced; each of the two one-way partitions | 3 each |
| Wiped, rolled-back and full disk, of the leader and of a worker | 3 each |
| Every blob of a worker corrupted | 3 |
| A worker throttled for 15 s | 14 |

**The checker's error.** A cooperative task blocked in its eleventh send on a stopped worker, was killed there and was reported as lost. The cut rightly had ten messages, but
a task records a send before the call. A lost attempt now gets the allowance of one call that a preemptive one has. The history then has no violation.

**A failed on 444d675d, and was not repeated.** Two runs of `gdb` clients had not finished five minutes after their last resume, which is the driver's timeout even while faults continue.
They had not stalled: their rings cannot be replayed and began again with each lost member, so tasks had up to ten attempts. The leader's log shows that one succeeded just before the last fault
ended, and the other about 35 s after it. Progress is promised only once faults end, but the driver had given up, so their final outputs are unchecked. The third report follows from the missing
completion. With completions reconstructed from the tasks' records, outages and gdb sessions explain all their reruns but two, which the leader logged as moves off the throttled worker.
The timeout is unchanged. Counting it from the end of the faults would match the promise.

**Not covered:**

- F3, `slow` and the cgroup freezer on 444d675d. A time limit on the whole check ended it before F3.
- Bazel's cache, `--debug` and a shared gateway; gdb in a Ninja edge or a Bazel action, and its changes to a task.
- The scheduler's own restarts, which the checker reports as violations. It has no record that could confirm their cause.
- Power loss and clock jumps, which need separate machines.
