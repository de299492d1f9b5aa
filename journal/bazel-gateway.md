# The Remote Execution API

## Problem

Large build farms are reached through the Remote Execution API, and no server that we know of stops an action at a breakpoint. Three facts about
Bazel shaped the design. It has one endpoint, and gives up after about six seconds of refusals. It stores every result that it receives. By default it does not
download intermediate outputs, so it cannot upload them again.

## Where the server runs

| Option | Verdict |
| --- | --- |
| A listener of each coordinator replica | Not built. Holding calls covers an election, but not the death of the replica that Bazel is connected to. It also needs a new port in every configuration, and puts gRPC and bulk data into the leader. |
| A gateway that is a client of the HTTP API | Chosen. The client library already follows the leader. `freezeframe bazel` hosts it, and so knows when the invocation ends. |

With `--remote_retries=0`, a build of 3,001 actions survived the killed leader, four killed workers, a stopped leader and two stopped workers. The first try
failed: a fetch from a worker that had just died counted as an error, and could have counted as a missing blob. A blob is now missing only if each holder says so or is fenced.

A shared gateway ends a run after a minute without calls. Build events would give the exact end, for a second protocol and two more flags.

## Results are final

The plan was a record that marks a result as delivered. Treating every committed result as delivered needs no record and has no race, because a breakpoint already
holds an attempt before its commit. It also means that a lost output is not rebuilt: a rerun could give other bytes than the digest that Bazel holds.

A restart outside a debug session was to be a trial whose result Bazel never sees. That would keep two results per task, so such a restart is refused instead.

## Keeping a fix out of later builds

A unique default platform property was known to keep a changed result out of Bazel's caches. That is false for a target with its own `exec_properties`:
Bazel 7.7.1 sends the property, but leaves it out of the key of its local action cache.

| Debug build of such a target, changed by a restart | Next ordinary build |
| --- | --- |
| The property alone | Up to date, with the changed output |
| The property and `--nouse_action_cache` | Right, also after `shutdown` and with a local strategy. So were Bazel 6.6.0 and 9.0.0. |

The property changes the action's digest, so a result has a second key without it. Removing the property and hashing again would depend on how the client serializes an empty platform.

## Inputs

The store has no index by digest: a blob is found through the bundle that pins it. The leader now indexes the results of the retained remote builds.

| Option | Verdict |
| --- | --- |
| Outputs of earlier actions as artifact inputs | Not built. Outputs of earlier invocations need another way anyway, and Bazel marks every input as executable. |
| Each blob pinned once per run | Not built. Repair scatters the bundles, and a directory input has one set of holders. It is the next step for wide trees. |
| One pin of the whole tree per action, on two workers per build | Chosen: it is the existing upload. Those two workers serve all inputs, and index one entry per input and action. |

Dependencies are derived from digests. They order nothing, and only give the profile its critical path.

## What a review found

A model tester compared about 30 unusual actions with Bazel's local sandbox, and tried to carry a fix into later builds through tests, undownloaded outputs and a disk cache. No fix leaked.

| Observation | Change |
| --- | --- |
| `(sleep 100 &)` delayed its action by 100 s, and a server would have failed it. Bazel kills such processes. | They get one grace period. Killing them at once could cache the truncated output of `> >(filter)`. |
| The run of a killed gateway went on with its action. Only a run with nothing to execute could expire. | A remote build expires when its client stops polling. |
| A killed gateway left its spool, of up to 32 GiB. | The spool is locked, and the next gateway deletes unlocked ones. |
| The shell reset an action's `IFS`. | Such variables are set by `env`. |
| Bazel 7.7.1 wrote a non-ASCII name in an output directory as Latin-1, and then missed the file. | None: the protocol's names are UTF-8, and declared outputs with such names work. |

## Abseil

`bazel test -c dbg -k //absl/...` without benchmarks, on Debian's Abseil 20220623.1 with Bazel 7.7.1: 1,001 commands and 182 tests. Each build had a new checkout,
output base and default local cluster. The machine had 32 AMD EPYC vCPUs, and ran nothing but four such builds on separate sets of eight, or one on all 32.

| Build | Cores | Wall time, s | CPU time, s |
| --- | --- | --- | --- |
| Local Bazel, with its sandbox | 8 | 280, 277, 298 | 1,756, 1,768, 1,790 |
| A running local cluster | 8 | 300, 310 | 2,008, 2,115 |
| A second checkout on that cluster: 1,001 hits | 8 | 14.6, 13.3 | 80, 74 |
| The temporary cluster | 8 | **Not ended after 800, three times** | About 2,900 |
| Local Bazel | 32 | 127 | 1,828 |
| A running local cluster | 32 | **Not ended after 800** | About 3,300 |

The builds that ended passed all tests, in 1.07 times the mean of the local ones; 1.15 is required. The limit, local Bazel's CPU time over eight cores, is 221 s. Of the additional 290 s of CPU time,
the leader took 75 to 82, the followers 55 to 58, the workers 129 to 150 and Bazel itself 30. An action spent 70 ms on its inputs and 30 ms on its save.

### The stalls

The four logs were not kept. The first new build on a temporary cluster stalled too, with 181 tests passed. All 991 tasks had succeeded, and thread dumps showed the ten shards of
`btree_test` in the gateway's upload of their inputs. It was a livelock:

1. The gateway keeps all inputs on one pair of workers. When a plan named another pair, it discarded what it knew and tried again, without a delay or a limit.
2. The leader's plan depended on the request. To spare a Ninja project its upload, it prefers a worker that has at least 16 MiB more of the blobs.
3. The test's binary of 46 MB was on workers 3 and 4. The stalled cluster planned workers 1 and 3 without it, and 3 and 4 with it. So the shard that transferred the binary got one pair,
   the other shards got the other pair sooner, and each round started again.

It needs a large output with exactly one holder in the pair, and concurrent consumers. The kind of cluster does not matter. Tests that spin under `SCHED_IDLE`, such as `mutex_test`,
were the wrong guess: the workers spent the CPU time while the gateway repeated its requests.

| Option | Verdict |
| --- | --- |
| A gateway's plan ignores who has the blobs | Chosen. It removes this cause. A new worker that enters the pair gets the inputs again. |
| Another pair counts as a failure: a delay, a new placement key at the third, and an error after 45 s | Chosen too. A worker with space for only the smaller request would cause the same livelock. |
| The gateway names its pair in each request | Not built. The leader could no longer avoid a drained or full worker. |

Six outputs of 20 MiB with ten consumers each reproduce it with Bazel. On eight busy cores, three builds had not ended after 70 s, and with both changes they took 24, 19 and 16 s, the cluster's start included.
Each change has a test that fails without it; neither was timed alone.

### Abseil after the fix

Five full builds from scratch have ended since, four of them on the temporary cluster, and none stalled. Three of those alternated with local Bazel on 32 idle AMD EPYC vCPUs, at 9ac68e3f.
The 696 object files, libraries and test programs had the same digests in all six builds.

| Seconds | Local Bazel | `freezeframe bazel`, temporary cluster |
| --- | --- | --- |
| The command | 119.6, 128.6, 121.3 | 146.3, 146.3, 151.4 |
| Bazel's own elapsed time | 119.4, 128.3, 121.1 | 137.6, 137.4, 142.3 |
| Bazel's critical path | 83.4, 82.9, 82.8 | 92.8, 95.9, 99.4 |
| The machine's CPU time | 1,851, 1,752, 1,741 | 2,129, 2,197, 2,204 |

**The command takes 1.21 times as long, and 1.15 is required.** It is 7 s over. The limit is the critical path of 83 s, since the CPU time is only 55 s per core. Of the additional 25 s:

- 9 s are outside Bazel: the temporary cluster's start and removal. For a trivial build on 8 busy cores, Bazel began after 6.4 to 7.6 s, and the command ended 1.2 to 1.4 s after it.
  Starting Bazel's server and its analysis while the cluster starts would hide most of that, and is the next step.
- 13 s are a longer critical path. The likely cause, which was not isolated, is that Bazel gets 48 jobs and the cluster has slots for all, so that the longest compile shares its core. Local Bazel runs 32.

A running cluster was not timed again on idle cores. These checks ran on one, with three coordinators, on 8 vCPUs at a load of over 150:

| Check | Result |
| --- | --- |
| A second checkout | 1,001 hits in 26 s, with the same 150 downloaded outputs |
| A third with a missing library in one link, under `--debug --on-failure freeze` | The run froze at that link. The leader was killed before `restart --env LIBRARY_PATH`, which took 1 s, and the next one right after `resume`. All 182 tests passed. The next ordinary build failed at the same link. |

The pause of 30.5 minutes below was repeated at 69ac3ce9, with the same result.

## Other checks with Bazel 7.7.1

| Check | Result |
| --- | --- |
| A pause of 30.5 minutes with a genrule and a test of 60 s timeout in flight, `--remote_retries=0`, through a private and a shared gateway | Both builds passed, and each action started once. The test's own clock showed 2 and 5 s. |
| A worker killed among 8 frozen compiles; two failed links; the leader killed during `restart --env` | The build passed. The next one failed at the same links. |
| `restart --source` of a compile and `--command` of a test, with a disk cache | The tests failed again in the next remote build, and in a local one after `shutdown`. |
| `set var` in `freezeframe gdb`, with the tests' client instead of Bazel | It counts as `exec`. The action executes again, or in a debug session its result is delivered and not cached. |
| Plain `bazel --disk_cache` after any remote build | It can fail once, on an output that Bazel has not downloaded. |

These are from eight cores of a machine with a load average of 80 to 250, so only the CPU times are reliable.

| Build | Wall time, s; local Bazel's | Gateway's CPU time, s | The same with the JIT options of `ninja` |
| --- | --- | --- | --- |
| 2,000 trivial actions | 14.8; 5.4 | 25.1, 25.5, 26.2 | 16.2, 17.4, 16.6 |
| Their cache hits | 5.8 | 14.6, 13.0, 13.5 | 8.9, 9.6, 9.7 |
| 60 actions that share 10,000 inputs | 14.7; 1.5 | 12.1, 10.9, 11.6 | 10.3, 9.2, 9.4 |

Those options were not adopted: they save under 1% of Abseil's CPU time, and their cost in a long build is unmeasured. Wide trees are the worst gap.

Two statuses differ from the specification. `QueryWriteStatus` of an unknown upload reports 0 bytes instead of `NOT_FOUND`, so that the client starts again.
A directory at a path in the deprecated `output_files`, or the reverse, is returned as what it is instead of `FAILED_PRECONDITION`.

## Wrong guesses

- A hit without the original's duration left one action of a second checkout uncached: Bazel passes a test's duration to the action that writes its report.
- Closing a cancelled call overtook the transport's own status, so an oversized message got `CANCELLED` instead of `RESOURCE_EXHAUSTED`.
- grpc-java's Guava for Android silently replaced the one that CEL is built with. The version is now fixed.
- The run was named after Bazel's whole command line, which can hold tokens.
