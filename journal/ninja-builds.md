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
