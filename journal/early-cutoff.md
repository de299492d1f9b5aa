# Stale results and verdicts

## Problem

A restart discarded everything downstream. On part of LLVM, replacing one leaf source reran 141 of 373 tasks in 58 s, where ninja ran 2
edges in 8 s. Restarting a generator whose output did not change reran 136. A link that lacked a library of the build could not be
fixed, because the graph was immutable.

## Options

| Option | Outcome |
| --- | --- |
| Keep consumers visible until the new output differs | Breaks P6: a download between the restart and the new result mixes two versions. Not built. |
| Supersede consumers, and find their old results in the cache | Impure edges, which are most generators, must not be cached, and the attempt number would change. Not built. |
| Compare inputs inside the state machine | Observation tables and directory listings are blobs on workers, and appliers do no I/O. Not built. |
| Hide the result at once, and let the leader propose a verdict later | Chosen. |

## Design

The restart's record moves each finished consumer's attempt into `TaskState.revalidation`. Every reader of `current` thus stops seeing
it, without knowing about staleness. Only collection and repair had to learn of the new field.

When a task's dependencies have succeeded, `VerdictFinder` compares its observations with its view, off the control thread. The verdict
carries the task's `view_version`, which every restart upstream increments, so a verdict that a restart has overtaken is refused. A new
leader needs no recovery: it finds the verdicts that are due in the replicated state.

The same verdict serves results of an earlier build (`UP_TO_DATE`), cache hits, dyndep files and discovered tests.

Independent tasks that write one path are ordered when the second succeeds, which makes it stale. It executes again only if it has read
what the first changed, as a test does with a coverage file.

## Wrong guesses

- **That the graph can be strictly append-only.** In 3 of 10,000 simulator seeds, a dyndep file later demanded the opposite of the order
  that two writers had been given, and a valid build failed with a cycle. Those edges are now marked (`earlier_writers`) and revoked when a
  real dependency opposes them. Tasks and real dependencies are never removed.
- **That indexing the graph again for each added dependency is cheap enough.** It is linear in the graph, and a build with C++ modules adds
  dependencies to every compile. The verdicts of one request that add inputs now share a record and one indexing.

## A changed CMakeLists.txt

A new manifest can remove edges and dependencies, and its generator probes the client's machine.

| Option | Outcome |
| --- | --- |
| Refuse the restart | Sound, and was the first version. The user had to cancel, build again and set the breakpoints again. |
| Replace the run's graph | Needs records that remove tasks and dependencies, and a second workspace in one run. Not built. |
| Regenerate from a replacement that is not the local file | Leaves a manifest that is newer than its input and does not match it, which `ninja` would keep. Refused. |
| The waiting client ends the run at the resume, and submits the rest | Chosen. The incremental build already decides what is valid, and no applier changed. |

The cost is a second run ID, and that live tasks start again.

Comparing only modification times missed a fix that was moved into place, because it was older than the manifest. `ManifestStamps` now
compares the content of each input whose ctime is later.

## Left out

A frozen live consumer is still superseded. Its observations are known only when it ends, and it would have to stay stopped in a running
run while its producer executes, which no directive can express.
