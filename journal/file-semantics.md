# Files as under Ninja

## Problem

A comparison with the overlayfs documentation and with `ninja` found builds that failed or differed silently: a deleted generated file
stayed in listings, `cmake -E rename` failed with `EXDEV`, hard links and modes were lost, and Git took a clean work tree for dirty and
then overwrote the user's index. `NinjaFileSemanticsIT` now runs fixed and random chains of file operations with both tools, and compares
what every edge sees and what is left. The options below were rejected by reasoning unless a result is given.

## Deletions

| Option | Outcome |
| --- | --- |
| Omit a whiteout that hides nothing | A layer would depend on those beneath it, which a prefetch does not have. |
| An `origin` attribute on its directory | Makes the kernel filter whiteouts, but is undocumented. |
| Opaque markers for directories that were created again | Need one attribute namespace for root and another for other users. |
| Whiteouts in a second directory beneath the layer's entries | Chosen. It solves both cases without attributes, and only a layer that deletes something has one. |

## Hard links

`index=on` keeps links through a copy-up, but needs root, and would take the links by which layers share files for the task's. Copying
every linked file into every task's upper layer would make each compile pay for a `cp -al` of a header tree. The copies are therefore
made for declared paths, and for others within a small budget.

Sharing had a second effect that nobody had reported: a generated file had a link count of at least 2, and `gzip --keep` refuses such a
file. An edge without a depfile and with at most four inputs now gets private copies. Layers of metacopy files, as in composefs, would
give exact counts, but need root or Linux 6.16.

## Modes

A merged directory has the mode of its topmost part, so a result repeats an unusual mode of each directory that it writes into.
**Wrong guess:** that repeating it for every directory in the upper layer was harmless. The differential test failed at once: the copies
of hard links had created directories there, so unrelated tasks reported the old mode, and one of them was published last.

## Git

Rewriting the index with the sandbox's `stat` data would be exact, but changes a file that tasks observe, in every layer. Two options in
the environment make Git compare only sizes and modification times. It then misses an edit that keeps both, which locally the ctime reveals.

`GIT_OPTIONAL_LOCKS=0` does not stop `git describe --dirty` from writing the index, and changes the answer of a `diff-index` that follows
a `status`. Dropping every change to an index would break an edge that runs `git add` or `git submodule update`. The worker therefore
parses both versions, and drops the change if only the `stat` data differs.

## Clocks

Giving each output the time of its newest input plus one would make times reproducible, but a precompiled header records the times of
headers that its own task may have written, and a source that was edited before the build would be newer than nothing. Times change only if
an input is ahead of the worker's clock, so on one machine or with synchronized clocks they never do.
