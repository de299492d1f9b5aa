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
| Append a task for each changed edge, and retire the old one | Strictly append-only, but unchanged consumers still need other dependencies, and a task loses its name and its earlier attempts. Not built. |
| Regenerate from a replacement that is not the local file | Leaves a manifest that is newer than its input and does not match it, which `ninja` would keep. Refused. |
| The waiting client ends the run at the resume, and submits the rest | The second version. It changed no applier, but the run ID changed under every open debugger. |
| Upload the regenerated files as replaced sources | Needs deletions and directories among the replacements. Not built. |
| The client plans as for a new run, and one record merges that plan by name and replaces the roots | Chosen. Nothing has been published yet, so the new roots are the old ones with the edit, and verdicts decide the rest. |

Indexes only grow, but a task's definition can change, and live tasks start again. The simulator found in 5 of 400 seeds that a suspended attempt
survived the merge with its old files. In 4 of 1,000 it then blamed a restored result for a producer that the new plan no longer lists, although
the result had read exactly the files that it would now. The checker now treats such a producer like a revoked writer.

Comparing only modification times missed a fix that was moved into place, because it was older than the manifest. `ManifestStamps` now
compares the content of each input whose ctime is later.

## Frozen consumers

The first version superseded them, because no directive could keep one attempt stopped in a running run. Its assignment now does.

| Option | Outcome |
| --- | --- |
| Let it continue, and compare its observations at its end | It would read superseded outputs after the acknowledgement, against P6. Not built. |
| Compare what it has read so far, and kill it when it reaches a changed path | Would also keep the tasks of a Ninja build across `--source`. The handler would have to resolve links during each call. Not built. |
| Compare everything that it can read | Chosen. |

That comparison needs no blob, so it is part of the ancestor's success and no verdict. A digest of each consumer's view would cost its
ancestors times the consumers. Each superseded ancestor keeps its old list of outputs instead.

- A suspended attempt keeps its memory and its pool slot, which its producer may need. `SuspensionExpiry` ends that deadlock.
- **Wrong guess:** that a restart need not wait for the worker of an attempt that is known to be frozen. That is safe, but `SupersededOutputsIT`
  requires `pending` while that worker does not answer, so the restart waits for its confirmation.

## One workspace

Workflow tasks cannot simply use the layers of a Ninja build: they run on workers without overlay mounts, must not see undeclared files, and
fail on a missing output. A `Workspace` is now a private directory plus the run's roots, if it has any. The two ways to create files remain, as
`PrivateDirectory` and `RootMounts`, and so do the leader's two views and two ways to name a source.

The `restat` rule of the first release was deleted. An unfinished edge of such a run executes instead.

Giving the readers of a replaced source one rule exposed a wrong cache hit. A file replaced inside a source directory is an input of its own,
which a result of another run has not observed, so nothing differed. Every private input must now have an observation.
