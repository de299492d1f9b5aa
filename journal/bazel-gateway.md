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

## Wrong guesses

- A hit without the original's duration left one action of a second checkout uncached: Bazel passes a test's duration to the action that writes its report.
- Closing a cancelled call overtook the transport's own status, so an oversized message got `CANCELLED` instead of `RESOURCE_EXHAUSTED`.
- grpc-java's Guava for Android silently replaced the one that CEL is built with. The version is now fixed.
- The run was named after Bazel's whole command line, which can hold tokens.
