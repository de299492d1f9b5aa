# Ninja edges that are no functions

## Problem

Observations decide which edges run. An edge that patches a source, keeps the objects of a nested `make` or meets an edited output then runs when `ninja`
would not. `SourceGuard` and eight other classes reconstructed from times, ELF headers and duplicated text whether `ninja` would have agreed. That code went from 17 to 50
bugs per period, and had eleven open ones, among them sources that were patched twice and lost edits.

## Decision

Only `ninja` repeats such an edge. That needs one piece which was missing: `ninja` must know what the cluster has built, or its first call repeats an extraction
or a patch. So a publication now writes `.ninja_log` and `.ninja_deps`. The hashes were checked against Ninja 1.11.1, 1.12.1 and 1.13.2.

These options were compared by reading, and only the chosen ones were built.

| Question | Option | Verdict |
| --- | --- | --- |
| The first execution of a stateful edge | Discard it | Every clean build with `ExternalProject` would take two runs, and a detached nightly would fail. |
| | Keep it if an output was missing or the log lacks the command | Chosen. `ninja` would have run it too. |
| An edge's own earlier outputs | Hide them | A log or counter loses its history, and every nested build starts from scratch. It needs a private layer for each task. |
| | Any look at them makes the edge local | Meson's `.symbols` edges and CMake's `copy_if_different` follow links, so most builds would be local. |
| | Exempt declared outputs with `restat`, copies, and edges with a depfile | Chosen, with the two limits below. |
| Ancestors of a local edge | Remote | One that runs for `--rebuild` or a changed tool is newer, and `ninja` patches again. |
| | Local, unless the edge has no output and no dependent | Chosen. The exception keeps `install` from making the whole build local. |
| Work of plain `ninja` | Adopt all of it | A link of a thin archive, or a script, reads undeclared files. Neither a later build nor `restart --source` would reach it. |
| | Adopt the edges with a depfile | Chosen. The others run once, and keep their times if their files are identical. |
| Files of a debug result | Publish all, with adjusted times | The earlier design. Four known issues came from it, and plain `ninja` saw none of those times. |
| | Publish only declared outputs in the build directory | Chosen. A command that keeps an existing output whatever its time is still fooled under plain `ninja`. |
| Records of history 3 | Keep those without source outputs | A patch in the build directory has an ordinary record and no log entry, so `install` would repeat it. |
| | Drop all | Chosen. One full build finds every stateful edge and fills the log. |

## Wrong guesses

- One log entry for each file. CMake declares an output relatively and absolutely, and `ninja` needs both. Without the second, it repeated every step of an `ExternalProject`.
- A publication leaves directories alone. It makes them newer than all outputs, so `ninja` reran a generator whose input is its own directory, and overwrote an edit.
- A file that no task has written may be an edit. After plain `ninja`, that made a link with a map file local, and so the whole build. In the build directory, a file that is no newer
  than the logged end of its edge now counts as a product.

## What a model tester found

The tester ran 56 short scenarios with `ninja` alone and with both tools on a twin directory, and compared all files and exit codes.

| Wrong result | Change |
| --- | --- |
| An edge with `restat` or a depfile appended to its declared output on each execution. | The worker reports a write in place. Comparing the contents would have made every growing table local. |
| Such an edge incremented a counter. Its system calls equal those of a comparison. | A changed output without a changed input is no function. With a changed undeclared input it stays a known issue, because the only cure makes every `restat` edge with such an input local. |
| After plain `ninja`, an override of an ancestor made `ninja` repeat a patch. | The ancestors of a repeated stateful debug result are withheld too. |
| Without `ninja`, the log had version 7. The 1.11 that the error message had asked for ignored it, and patched again. | A log that only `freezeframe` has written is converted before `ninja` is called. |
| `restart --source` ignored the headers and undeclared inputs of local edges. | All their known reads are inputs of the client. Refusing every replacement in a build with a local edge would have cost the most common fix. |

One more stays as a known issue. Withholding every output of `--command` would close `plain-ninja-keeps-override-of-existing-output`, but a restarted link would then
leave no program.

`unobserved-patch-of-ninja-is-repeated` seemed to need a fact about an edge that has never run on the cluster. Assuming the worst about such an edge costs little, since the assumption matters only
when a run has a debugging change above it, or writes other content than `ninja` from the same inputs (`UnexaminedEdges`).

## Results

Two projects went through the same steps with `ninja` alone and with `freezeframe ninja`, partly with plain `ninja` in between: edits, a regeneration, `install`, `test` and `clean`.

| Project | Steps | Same exit code, sources, installed names and program output |
| --- | --- | --- |
| CMake, with a patched `ExternalProject`, a patched `FetchContent` and `POST_BUILD` copies | 14 | 12. In the other two `ninja` needed a second build for the same output, because the project declares a byproduct on the wrong step. |
| Meson, with a wrap, two subprojects and `vcs_tag` | 17 | 17 |

Seconds for 6,061 trivial edges on 8 cores of a machine with a load average above 70, without start-up caches, alternating. The new build also has other changes since the release.

| | 817b4cac | Now |
| --- | --- | --- |
| Clean, once | 29.1 | 24.1 |
| One edited file | 2.79, 2.28, 2.15, 2.03, 2.10 | 2.91, 2.36, 2.03, 2.25, 2.28 |
| Nothing to do | 0.65, 0.45, 0.43, 0.52, 0.45 | 0.49, 0.53, 0.48, 0.60, 0.47 |
| Edges that plain `ninja` then runs | 6,061 | 0 |

The edit costs about 0.1 s more. It reads the log three times and rewrites it twice, and uploads both logs.

## Changed tests

- The tests of edits and patches expected a named conflict. They now compare the sources with those that `ninja` leaves in a copy of the project.
- Where `ninja` needs a declared input, `restat` or a deleted output to run an edge, the test gives it one. An order-only patch no longer follows a new extraction, as with `ninja`.
- The test of a record's former field now uses a history of version 3, and still expects a refusal and the edit. The one that expected a refusal for another branch's
  output contradicts `declaredOutputOfAnotherBranchIsGeneratedAgain`, which has the same setup and now compares with `ninja`.
- The property test damages an undeclared output in a step of its own, and expects what `ninja` leaves, and a clean build's files once it is deleted.
- The fault tests read the undeclared outputs from the build directory and from `withheld/`. Together they must still be exactly those of the final attempts,
  and one is withheld if and only if its attempt derives from a replaced source.

## A case whose setup is now impossible

`restart-source-persists-in-external-project` expects the undeclared output of an overridden nested build in the build directory, where it is now withheld.
A copy of the case that looks for it under `withheld/` passes. `NinjaNestedBuildsIT#localBuildUndoesAReplacedSource` and `#nextBuildUndoesAReplacedSourceWhoseModeHasChanged`
require what the case did: the next build has the original source's result.

## A project of 3,050 edges

HDF5 1.14.6 with its tests, tools and C++ library, unoptimized, was built by both tools at one path. After each step all 8,188 files and links were identical. The cluster had two workers with four slots each,
on eight shared cores of a machine with a load of 130 to 300, so the times are only indications.

| Step | Tasks | Edges of `ninja` | Freezeframe, s | `ninja -j 8`, s |
| --- | --- | --- | --- | --- |
| Clean | 3,050 | 3,050 | 169 | 116 |
| An edited source | 37 | 37 | 6.6 | 1.0 |
| An edited header | 316 | 311 | 19.7 | 8.6 |
| An edited `CMakeLists.txt` | 307 | 303 | 26.7 | 15.5 |
| 461 of its 2,456 tests, which pass with both | 452 | | 247 | 3.5 with `ctest` |

The tests are right but far too slow, for two reasons. Each task starts `ctest`, which makes 8,500 `stat` calls and 876 `getdents` calls in this project, all of them observed. And the tests
list a directory to which earlier ones add files, so 214 ran again, mostly one after another.

**Wrong guess:** that it was the tests which listed that directory. HDF5 has a `CTestCustom.ctest`, and CTest then searches the whole build tree for more, which also explains those calls. It skips the search if `CTestCustom.cmake` exists.
One task now searches, and each test's task has a `CTestCustom.cmake` that includes the result while it runs. A response file would have stayed in the build directory after a failure.
The 461 tests of HDF5 1.14.5 then took 14.0 s at a load of 80, with four workers. Each `ctest` still parses all 2,456 tests for 0.1 s, which alone is 6 s on eight cores.

## Leads from reading

Each scenario ran with `ninja` alone and with Freezeframe in a twin directory.

| Lead | Scenarios | Outcome |
| --- | --- | --- |
| A partial build loses a patch if the creator uses `copy_if_different` | 11 | Refuted. |
| `ninja -t restat` makes an edit look like the work of `ninja` | 5 | Reproduced for an undeclared output in the build directory whose declared output was edited later. A product must now have a time within its edge's execution. |
| A user's file is recorded as published, and deleted by `--rebuild` | 3 | Refuted. `--rebuild` deletes nothing. |
| One stamp serves all manifests | 1 | Nothing is lost. A stamp of another manifest leaves the comparison of times, as in `ninja`. |
| An edge undoes an independent `chmod` of a directory | 3 | Reproduced for a directory with an unusual mode, and fixed in the publication. A task that follows both may still see the earlier mode: `write-hides-independent-chmod`. |
| A header that becomes an output gets no order | 1 | Reproduced: the build succeeded with the old header. `NewProducers` now consults `.ninja_deps`. |
| `ninja` is installed after a build, and runs first | 1 | `late-ninja-repeats-patch`. Each version discards the logs of the others, so no format is safe. |
| The programs of a failed nested `make` are not compared | 0 | Not tried. It can mix versions, but loses no file. |

## A false mix after an outage

`RandomFaultsIT` failed once because no leader answered for 15 s right after a Ninja run. The dynamic linker's link and its target looked like two programs with one name, so every build surveyed the workers,
and a failed survey counts as a mix. A link to an entry of the same name is now no further program, which also replaces the exception for `/etc/alternatives`.
