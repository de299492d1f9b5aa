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

## Speed

The figures are in `docs/guides/ninja.md`. The small project is within the required 1.3x. OpenBLAS is
not: only its third round was, and the median is 1.57x. The host was contended during those rounds
(218 s of vCPU wait in 308 s), but an earlier cold round on a quiet host also gave 1.54x.

Where the time went in a second cold build on that quiet host, of 64 s:

| Part | Cost |
| --- | --- |
| Scan, upload and submission | 5.6 s |
| First layers, and the serial archive and links at the end | about 5 s each, with most cores idle |
| Tasks and their sandboxes | 1,267 CPU seconds |
| Coordinators; workers; client | 130; 121; 27 CPU seconds, together 54 ms per task |

In between, the cores are over 90% busy, so more slots would not help. Profiles show no hot spot: the
time is spread over JIT compilation, Raft, RPC and file operations. Writing a layer's files on eight
threads was added afterwards, and its gain was not measured by itself. Not tried: fetching the inputs
of an archive while its last dependencies still run, and packing the small blobs of an upload.
