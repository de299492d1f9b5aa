# Ninja builds

## Problem

A manifest does not list what its commands read or write. Headers are unknown on a clean build,
commands `cd` into the source tree, debug information embeds absolute paths, and edges leave
undeclared files for later edges. A private directory with the declared inputs cannot run them.

## Files

Each task gets overlay mounts at the original paths, and its outputs are its upper layer.

- *Hard links into the blob store* were the first plan for the lower layers, and were dropped before
  being built. Equal files would share an inode, so `cp a b` fails with "same file", `tar` records a
  link, and two paths cannot have different modification times. A nested `make` needs real times,
  or it misses an edited source. A file is therefore copied once per path and time, and layers link
  to the copy.
- *One layer per set of ancestors* is quadratic for a chain, and for thousands of tasks that each have
  one generated source beside a large common ancestor. `AncestorPartition` shares the common part: on
  4,000 such tasks, 1,000 of them behind an ancestor with 2,000 dependencies, the distinct layers hold
  5,000 tasks' outputs, where one layer per set would hold two million.
- Opaque directories are turned into one deletion per file. Otherwise a directory that one ancestor
  deletes and another creates again would show its old contents.

## Incremental builds

Content hashes alone give wrong answers: a stamp file, a symbolic link and a thin archive can stay the
same when what they stand for changes. Sources are compared by content and generated files by time
and size. `restat` cannot be decided at submission, so consumers are submitted and the leader skips them.

`restart --source` in an incremental run cannot rebuild edges that are not in the plan. Submitting
every clean edge as a skipped task would allow it, at the price of a one-file build that takes as many
tasks as a full one. It is refused instead, for exactly the sources that such edges read.

## Interrupted commands and `-j`

A client that was killed left its run going, and the same command then built everything again. The first fix saved the run's ID
after the submission. That left a window in which the run existed and the state did not name it, and it reused only finished runs.
The state now gets a random idempotency key during the upload, and the run is looked up by that key, which also cannot match
another cluster's `r-1`. An unfinished run is adopted only if the workspace and the options are identical. Waiting for it in every
case would reuse more work, but would hang when the edit is the fix for a command that never ends.

`-j` was first a pool. A task has one pool, so edges in `console` or a link pool ran in addition to the N others. It is now a limit
of the run, which the scheduler checks beside the pools.

## Checks

Every file in the build directory was compared with `ninja` 1.11.1, on three local workers, once
undisturbed and once with repeated pauses, one restart and one worker killed with SIGKILL.

| Project | Edges | Pauses | Result |
| --- | --- | --- | --- |
| zstd, CMake | 91 | 6 | identical |
| zstd, Meson | 51 | 9 | identical |
| libgit2 | 763 | 24 | identical |
| OpenBLAS with LAPACK | 7,474 | 111 | identical |

- The first zstd comparison differed in the group-write bit of three copied manual pages. Trees keep
  only the executable bit; the later comparisons used sources without that bit.
- `ctest --show-only` writes a log into the build directory. Listing tests after the scan made the
  upload fail with a changed file.
- The differential test's first failure was Ninja's: version 1.11 reports a cycle when a command
  refers to one rule variable twice.
- With `-Dninja.seeds=20000`, `ManifestPropertyTest` found the commands of 20,000 generated manifests
  equal to Ninja's, and 400,000 mutated ones either loaded or were refused with file and line. The
  mutations are random, not guided by coverage.

On 20 one-core workers on separate machines without the sources, zstd was identical (29.0 s, against
58.0 s for `ninja` on the two-core client). libgit2 built, but the comparison failed on
`tests/libgit2/.clarcache`, an undeclared cache of its test generator. The first guess was modification
times, but those are preserved. The file is a pickle in `os.walk` order: without Freezeframe, the same
tree gives one checksum on ext4 and another on tmpfs, while the generated `clar.suite` stays the same.

`ninja` alone repeats both `.clarcache` files on one file system, but wrote four different versions of each
for the same sources at the same path on tmpfs and on three ext4 file systems, whose hash seeds differ.

After the speed changes below, the comparison with faults was repeated on four workers. zstd with CMake
(13 pauses) and Meson (11), libgit2 (16) and OpenBLAS (5,154 edges, 67) were identical. Jazzer 0.30 ran
2,966,714 coverage-guided inputs through the manifest and depfile parsers in five minutes without a finding.

On commit e828c8a, with 19 one-core workers on separate machines, zstd (162 paths) and libgit2 (1,141) were
identical, the two `.clarcache` files after sorting their entries.

## CTest

`ctest --show-only` omits the command of a test whose program is not built yet, so commands come from a
trace of CMake evaluating `CTestTestfile.cmake`. Setting up a fixture in each test's own task was dropped:
tests could not pass files through it, and one task's cleanup could remove what another still used.

A test in a file that `CTestTestfile.cmake` includes can change during the run. Planning it from the previous build's list let it start
before its new definition was written, and kept its old locks and order. Such tests now always come from the discovery after the build,
at the cost of not overlapping an incremental build. The graph is append-only, so each discovered task first checks that its name is still in
its list. Dropping `--no-tests=error` instead would have run a test twice after it gained or lost a constraint, and hidden a pattern that
matches nothing.

## Speed

The figures are in `docs/guides/ninja.md`. OpenBLAS took 1.71, 1.57 and 1.28 times as long as `ninja` on two
workers. The required 1.3 now held in all three rounds on two workers, and in four of six on the default four.

A cold build on four workers took 61.6 s. About 7 s passed before the cores were busy, the serial end took
7.7 s against Ninja's 4, and the JVMs used about 205 CPU seconds. Each figure below is from one run on a
shared host, where wall times vary by more than most of the gains.

| Change | Gain by itself |
| --- | --- |
| Worker queues with delayed reports | Coordinators about 90 to 56 CPU seconds. The wall time was within the noise. |
| Compile thresholds of AES-GCM and SHA-256 times 0.01 | Start to submission 3.2 to 2.3 s |
| Two workers instead of four | 54.9 to 52.1 s. Not the default, because the loss of one would stall every save. |
| 40 slots instead of 32 | 60.4 to 55.9 s, partly noise. Before the queues, 44 slots had gained nothing. |
| Files up to 1 KiB inside directory blobs | 5,322 of 8,312 files need no blob. With a Ninja build in the cache training, start to submission 5.0 to 3.8 s. |
| Planning during the upload | The upload starts 0.4 s earlier |
| One overlay for both roots | 0.4 ms of CPU time per task, in a microbenchmark |
| Reused directories; batched downloads; one thread per layer directory; per-blob locks; estimates that count inputs | Not measured by themselves |

What failed:

- Hard links from layers to blobs that had no other link. The fault harness found that a blob damaged
  afterwards reached later tasks, since a reused layer is not verified, and a run succeeded with a wrong output.
- Fingerprints on a parallel stream raised the client from about 21 to 28 CPU seconds, with no visible gain.
- `chattr +T` on the parent of the sandboxes made creating directories no cheaper.

What remains per task is 12 ms for the sandbox's processes, 4 ms for overlay lookups and about 30 ms in the
JVMs. A native sandbox helper is the next step.

zstd is bound by two compiles of 12 to 14 s. With the default 16 slots on 8 cores they took 21 to 23 s on a
development machine, and five builds 1.33 to 1.52 times as long as one by `ninja`. One slot per core on two
workers had given 1.07 to 1.17.

## Critical edges in small builds

2% of zstd's edges do not cover one path, so a limit of at least 16 critical edges was tried. In four alternating runs the median build
took 17.2 s with it and 17.4 s without. Its ratios were better (1.14 to 1.27, against 1.24 to 1.33), but mostly because `ninja` was slower
in those runs. It was not kept.

## Default settings

With defaults, zstd took 1.12 to 1.40 times as long as `ninja`, and OpenBLAS 1.20 to 1.47. On 32 cores and a new cluster, `perf` and
`/proc/stat` divided OpenBLAS's extra time into 220 core-seconds of idle cores, at the start and around the archive, and about
200 CPU seconds: workers 80, sandbox processes 55, coordinators 48 and the client 19. The workers' profile is flat.

The host is the largest source of variation: `ninja` alone used 66 to 97 CPU seconds for the same zstd build, and 37 to 60 s of wall time
for OpenBLAS. Each change was therefore judged by the phase that it affects.

The start was timed from the command to the mean start of the first tasks, in three alternating rounds on new clusters:

| Variant | Seconds |
| --- | --- |
| Before | 3.52, 3.63, 3.96 |
| All four changes below | 2.49, 2.50, 2.66 |
| Without 16 directories for a store's temporary files | 2.80, 2.99, 2.97 |
| Without creating the bottom layer during the submission | 2.78, 2.97, 2.90 |
| Without the upload on four connections | 2.84, 2.78, 2.75 |
| Without hashing during the parse, which was then removed | 2.53, 3.11, 2.54 |

| Change | Gain by itself |
| --- | --- |
| One long edge per CPU (`ninja-jobs`) instead of 16 slots on 8 cores | zstd 23.7, 20.9 and 17.3 s to 19.2, 20.9 and 16.1 s, alternating |
| Dependents reuse a wide edge's layer, which all workers create while it runs | Links start 0.1 s after the archive. On 8 cores the last worker had needed over 1 s. |
| Client JIT options (no C1 profiles, C2 thresholds times 20) | Client 17.7 to 11.4 CPU seconds for OpenBLAS and 3.7 to 2.6 for zstd, one run each. The first pair also spans the other client changes. |
| Prefetched inputs of wide edges; paced downloads, the last on four connections; parallel fingerprints; fewer `stat` calls; at most one queued attempt per eight ready tasks | Not measured by themselves |

Together, OpenBLAS's idle time fell from 317 core-seconds to between 212 and 255, against Ninja's 100. The guide has the ratios: zstd is
solved, OpenBLAS is not reliably under 1.3, and curl did not improve (2.01, 2.07 and 1.86 before). Three further first builds of curl on a
contended host gave 2.58, 1.95 and 1.38.

Loading 300,000 edges became slower: 13.8, 18.8 and 18.6 s before, and 15.6, 25.3 and 22.4 s after, alternating, with the same memory.
The later optimization in the client is the likely cause, but was not isolated. 30,000 edges did not change.

What failed or was left out:

- Compilers seemed to use 10% more CPU time in a sandbox. It was the host: in alternating runs of 1,142 edges, neither `SCHED_IDLE`,
  namespaces nor `SCHED_BATCH` changed it beyond the noise.
- Saving results in batches, with four queued attempts per slot and reports delayed by a second. It was expected to halve the JVMs' cost
  through warm caches, but workers and coordinators only went from 128 to 120 CPU seconds, too little for a change to the attempt's states.
  With `cp` in place of the compiler, so that tasks end back to back, workers still used 77 CPU seconds against 89.
- With those deeper queues, zstd's last short compiles waited behind the two long ones while other workers were idle. That is why queues
  now shrink with the number of ready tasks.
- Starting 32 of zstd's edges at once on 8 cores starts the long compiles first, but stretched them from 9 to 15 s.
- C2 thresholds times 20 in the coordinators saved about 13 CPU seconds of OpenBLAS and nothing of zstd. They were not kept, because their
  effect on freezes was not measured.
- Mounting from a JVM thread, estimated to save 5 ms per task, works only for root and still needs a process for `/proc` on most kernels.

What remains is about 2.5 s before the first task, 0.8 s before the archive, 1.2 s after the last link, and the CPU time per task.

On commit 08790a1, with four workers, one restart and one worker killed with SIGKILL, every path was identical to `ninja`'s:

| Project | Tasks | Pauses | Paths |
| --- | --- | --- | --- |
| zstd, CMake | 91 | 28 | 162 |
| zstd, Meson | 51 | 16 | 140 |
| libgit2 | 769 | 37 | 1,141 |
| OpenBLAS | 5,163 | 115 | 10,358 |

## Repeating the measurement

Six rounds with defaults on commit 08790a1 could not show whether OpenBLAS meets 1.3, since `ninja` alone varied by 10%:

| Project | Cores | `ninja`, seconds | Freezeframe, seconds | Ratio | Median |
| --- | --- | --- | --- | --- | --- |
| zstd 1.5.4, 102 edges | 8 | 16.8, 13.8, 14.5, 14.0, 13.1, 12.5 | 17.3, 16.3, 15.3, 14.1, 14.3, 13.2 | 1.03, 1.18, 1.06, 1.01, 1.09, 1.05 | 1.06 |
| OpenBLAS 0.3.21, 5,154 edges | 32 | 42.4, 41.1, 42.7, 40.1, 41.8, 37.7 | 55.1, 56.7, 53.8, 51.4, 48.2, 45.0 | 1.30, 1.38, 1.26, 1.28, 1.15, 1.20 | 1.27 |

Ten more rounds of OpenBLAS on commit 233e580, without further tuning, gave ratios of 1.25 to 1.36.
OpenBLAS's mean ratio of 1.291 is less than one standard error (0.011) below 1.3, so these rounds do not establish the requirement either.
`ninja` took 34.4 to 44.6 s, and its two fastest rounds had the highest ratios, 1.36 and 1.33.

## Getting below 1.3

The changes are in [sandbox.md](sandbox.md), [ninja-latency.md](ninja-latency.md), [jvm-cpu-cost.md](jvm-cpu-cost.md) and
[artifact-store.md](artifact-store.md). The benchmark had also been too kind: its cluster started before `ninja` ran, so the nodes'
warm-up, about 3 CPU seconds, slowed the baseline instead of the build. Each round now starts its cluster afterwards. With that method, alternating:

| Project | f340903 | 05177eb |
| --- | --- | --- |
| OpenBLAS | 1.33, 1.37, 1.32 | 1.27, 1.22, 1.22 |
| libuv | 1.75, 1.77, 1.62 | 1.52, 1.64, 1.57 |
| curl | 2.45, 2.22, 2.36 | 1.86, 1.85, 1.82 |

All three were used for tuning, as was libgit2, whose round of 1.95 in the guide is unexplained. Loading 300,000 edges now takes 1.65 GiB where
the earlier figure was 1.3, with a different generated manifest and the parallel collector.

One profiled OpenBLAS build, on 5ae433a, divides the rest into workers 77 CPU seconds, coordinators 31, the client 19, and 105 core-seconds
more of idle cores than `ninja`, at the start, before the archive (0.6 s) and in the last download (0.7 s).

- **Wrong guess:** that the workers' 15 ms per task had a large item left. Kernel time is 40% and spread over a dozen system calls; the largest
  steps, saving a result and deleting its files, take a tenth each. Pooling the socket directories, caching lookups in layers and one attribute for opaque directories were estimated
  at 1 ms together, or 0.15 s of the build, and were not built.
- A first build pays for eight cold JVMs, which is why a build of a few seconds cannot reach 1.3 on a new local cluster.

Freezes did not get slower. With 32 local workers, 480 tasks and 300 pauses on ac7102c, alternating, the p99 was 29, 31 and 34 ms before
and 27, 31 and 34 after. The slowest of 20 cycles took 75, 74 and 87 ms before, and 95, 86 and 73 after. With 1,000 simulated
workers on 530d983, the slowest of three freezes with a killed leader took 415, 382 and 407 ms before, and 319, 333 and 413 after.

On 05177eb, with three coordinators and six one-core workers on separate machines without the sources, each build had pauses and a restart:

| Project | Faults | Result |
| --- | --- | --- |
| libuv | None | 490 identical paths |
| zstd | Power loss on one worker, on the first leader, and on all workers at once | 176 identical paths |
| libuv | Power loss on all workers after 209 tasks, then one worker cut off for 8 s | 490 identical paths; 21 tasks ran again |
