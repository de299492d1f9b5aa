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
