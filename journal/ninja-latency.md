# The fixed time of a Ninja build

## Problem

On a new local cluster, about 2.5 s passed before the first tasks of `freezeframe ninja` ran. `ninja` builds all of curl in 4.5 s.
The goal was 1 s before the first task and 0.3 s after the last. **The first is missed for all three projects.** The second is met for
curl and libuv, as it already was, and just missed for libgit2.

All figures are from 8 cores of a shared 32-vCPU VM at load averages of 20 to 100, with the default cluster on those cores. Temporary
spans in about 60 methods of all processes gave the timelines. Single runs vary by 20%, so only large differences mean anything.

## Timeline

curl has 3,822 files with 31 MB. One run before and one after, in milliseconds:

| Stage | Before | After | Roofline |
| --- | --- | --- | --- |
| Launcher, JVM, option parser | 280 | 280 | About 200, the JVM's start with its cache |
| Parse 2 MB of manifest | 290 | 230, during the scan | About 10 |
| Scan and hash | 210 | 270 | 10: 7 µs per file and 1.5 GB/s, on 8 cores |
| List the blobs, TLS, plan the upload | 300 | 25 to 130 | Two round trips |
| Upload until both holders have the blobs | 490 | 330 | 30, at 1 GB/s for one TLS stream |
| Fetch, on the other two workers | 760 | 435 | 30 |
| Create the bottom layer | 500 | 350 to 400 | 105: 55 µs per file, four workers, 8 cores |
| Mean of each worker's first task | 2,550 | 1,680 | About 400 |

From 0.4 s on, `perf` shows all 8 cores busy, so further overlap gains little and only less work does. The start costs about 9 CPU seconds:
the client 2.6, the leader 1.6 and each worker 1.2. A third of it is JIT compilation, much of the rest is cold code, and the profiles are flat.
In one profile of a warm cluster, a fifth of the busy samples were the kernel's allocation of fresh pages.

## Result

Mean of each worker's first task on a new cluster, and from the last exit until the command returns, alternating. The later commit also has
other changes to the nodes.

| Project | Start before, s | Start after, s | End before, ms | End after, ms |
| --- | --- | --- | --- | --- |
| curl | 2.48, 2.87, 2.80 | 1.82, 1.76, 1.78 | 137, 185, 161 | 150, 145, 166 |
| libuv | 1.69, 1.33, 1.49 | 1.01, 1.16, 1.05 | 252, 276, 214 | 179, 199, 229 |
| libgit2 | 3.15 | 2.28 | 378 | 305 |

The client's CPU time did not change: 3.6 to 4.8 s for curl and libuv, and 7.5 s for libgit2.

| Change | Gain by itself, from single runs |
| --- | --- |
| Packs and inline directories, with a storage report in place of polling for the manifest | curl's upload 490 to 270 ms and its fetch 760 to 340 ms. With the next row, the start fell from 2.55 to 1.65 s, and libgit2's from 3.07 to 2.40 s. |
| Loops instead of lambdas and streams in the lexer and parser; a cache of unified paths | Loading curl's manifest 286 to 138 ms |
| Scan and TLS during the parse; the scanner lists the blobs; preloading before the option parser | curl's upload starts after 0.63 to 0.77 s instead of 0.92. The stages slow each other, so the gain is less than their sum. |
| Digests serialized once, and then only their changes | The last save of curl's state 42 to 19 ms |
| Parallel collector in the client | 300,000 edges: pauses 1.5 to 2.6 s to 0.3 to 0.5 s, and loading 9.2, 7.1 and 6.8 s to 5.2, 6.0 and 6.6 s (measured with a tenuring threshold of 1, which gained nothing alone) |
| Both holders verify their blobs at once | Not measured. Each took 30 ms in a rebuild of curl. |
| Commands expanded in parallel and compressed during the upload; history sorted without headers and serialized in parallel | Not measured. Before, OpenBLAS's plan took 630 ms, and its history 400 and 250 ms, under a profiler. |

Submitting 300,000 edges took a median of 34 s before, 25 s with the parser's changes, and 18 s with the parallel collector too (two runs
each). The JIT options were indeed the cause of the earlier loss: with the JDK's defaults, the old code took 21 s.

## The cost of the early scan

With nothing to do, the scan during the parse is wasted, but that is known only after the parse. It stays, because a build with work gains
as much time as one without loses. Medians on 8 cores at load averages of 9 to 24, alternating: three series of 8 runs with nothing to do, and 11 runs after an edit.

| Build | With the early scan, ms | Without, ms |
| --- | --- | --- |
| curl, nothing to do | 376, 431, 600 | 335, 423, 493 |
| libgit2, nothing to do | 687, 550, 531 | 550, 445, 415 |
| curl, one edited source | 1,402 | 1,446 |
| libgit2, one edited source | 1,510 | 1,660 |

The wasted scan costs 0.5 to 1.3 CPU seconds.

`FilePacker` hashes its array directly. `Digests.computeDigest` copies through a read-only buffer, and took 32 to 34 ms instead of 24 for 32 MiB
in pieces of 8 KiB.

## Why packs have this form

- Raising the size of inline files would make an edit resend its whole directory, and every traversal parse all content.
- A file keeps its own digest and gains a range in a pack, so trees stay Merkle trees and only `findBlob` and the layer know about packs.
- Boundaries come from a hash of the path, so that the client can cache the digests of packs, and workers can link unchanged packs' files
  from the previous layer. The first build then needs no second link for each file, which cost 30 µs beside 55 for the file.
- Layers still hold copies, which are verified while they are written.

A check with workers of the previous commit found that their tasks waited forever for blobs that do not exist. Workers now register the
tree format that they read, and the leader refuses the upload by name. An old worker that joins after the submission still cannot start its tasks.

## What failed

- Compiling SHA-256 or AES-GCM in advance on dummy data. In nine rounds, sending took 206 ms with the latter and 209 to 297 ms in five
  variants without it.
- An ahead-of-time cache for `ninja` alone. It reached the command's code 60 to 100 ms sooner in one comparison and later in a second.
  Replaying its profiles cost 1.4 CPU seconds on libgit2.
- C1's type profiles load 300,000 edges another 20% faster, but raised libgit2's client from 4.3 to 6.7 CPU seconds, probably because the
  scanning threads share the counters.
- More compiler threads, C1 only, lower thresholds, fewer scanning threads, a smaller young generation and no huge pages gained nothing.
- The other workers' fetch ends when the holders have written their layers, which looked like a lock. Spans showed 20 to 40 ms per
  request on saturated cores instead. Layers now use four of the eight carrier threads, without a measurable gain.

## What remains

Each worker of a local cluster creates the same tree. Sharing one layer would save an estimated 2.8 CPU seconds for curl and 4.5 for libgit2,
but simulated machines would then share a disk. Where cores are idle, extracting packs as they arrive would save up to 0.3 s.

## Clean builds before reads were observed

`benchmarks/ninja BUILD_DIRECTORY JOBS` builds a freshly configured directory alternately with `ninja`
and on a cluster, and checks that all files are identical. These rounds ran on a 32-vCPU AMD EPYC virtual
machine, against `ninja` with two jobs more than cores. Each used a new cluster from `local start` with
defaults, so it includes the upload and cold JVMs. The nodes and the client shared the cores of the build,
and no node ran beside `ninja`.

| Project | Cores | `ninja`, seconds | Freezeframe, seconds | Ratio | Median |
| --- | --- | --- | --- | --- | --- |
| zstd 1.5.4, 102 edges | 8 | 17.1, 13.5, 12.3 | 18.1, 13.0, 13.4 | 1.06, 0.97, 1.09 | 1.06 |
| OpenBLAS 0.3.21, 5,154 edges | 32 | 37.4, 37.9, 36.7, 34.9, 40.6, 36.8, 37.5, 40.6, 38.4 | 47.5, 46.1, 44.9, 45.6, 43.8, 43.5, 45.1, 49.4, 45.4 | 1.27, 1.22, 1.22, 1.31, 1.08, 1.18, 1.20, 1.22, 1.18 | 1.22 |
| libgit2 1.5.1, about 770 edges | 8 | 13.3, 13.0, 13.7 | 25.9, 18.7, 19.3 | 1.95, 1.44, 1.41 | 1.44 |
| libuv 1.44.2, 447 edges | 8 | 6.4, 6.0, 6.2 | 9.7, 9.9, 9.8 | 1.52, 1.64, 1.57 | 1.57 |
| curl 7.88.1, 211 edges | 8 | 3.4, 3.2, 3.3 | 6.3, 5.9, 6.0 | 1.86, 1.85, 1.82 | 1.85 |

zstd is a `RelWithDebInfo` build and the others are `Release` builds, with these further options:

| Project | Options |
| --- | --- |
| OpenBLAS | `-DBUILD_WITHOUT_LAPACK=ON -DTARGET=HASWELL -DDYNAMIC_ARCH=ON '-DDYNAMIC_LIST=NEHALEM;SANDYBRIDGE;HASWELL;ZEN;SKYLAKEX'` |
| libgit2 | `-DUSE_HTTPS=OFF -DUSE_SSH=OFF -DUSE_NTLMCLIENT=OFF -DREGEX_BACKEND=pcre2 -DUSE_HTTP_PARSER=system` |
| curl | `-DCURL_ENABLE_SSL=OFF` |

zstd meets the required ratio of 1.3 in every round, and OpenBLAS in eight of nine, with a mean of 1.21 and a standard error of 0.02.
Its 1.08 comes from a run on a contended host. The other three projects miss 1.3. A first build costs about 12 CPU seconds in the
eight cold JVMs and about 30 ms per task, which on 8 cores adds 3 to 6 s.

On the same machine, `ninja --detach --paused` loads and submits a generated manifest of 30,000 edges
in 1.9 to 2.1 s with 0.54 GiB resident in the client, and one of 300,000 edges in 10.5 to 12.3 s with 1.65 GiB (three runs).

## With observed reads

Observation made clean builds of short compiles much slower. A picolibc compile makes about 630 observed calls. In a profile at a load
average above 100, the four workers used as much CPU time as the tasks, in these shares:

| Part of a worker | Share |
| --- | --- |
| The seccomp handler: waiting and waking, reading the path, `statx`, and the working directory | 34% |
| Resolving the accesses after the exit, including 6% for the scratch globs | 20% |
| JIT compilation; garbage collection | 7%; 5% |

No other part is large. Sharing a `LayerView` between attempts would save about 5%, and caching the working directory 3%. Both were
[built later](read-observation.md#the-cost-of-a-call).

These changes were made together. Their shares are of CPU samples before the change, and **their gains were not measured one by one**.

| Change | Share before |
| --- | --- |
| Scratch globs are matched only if the path contains their literal text | 6% of a worker |
| Host files are hashed once while results arrive, not at the end by every thread at once | 11% of the client in a cached picolibc build |
| One thread parses a directory or a dyndep file while the others wait | 14% of the client and 15% of the leader after an edit of LAPACK |
| The ancestors of a common dependency are traversed once | 25% of the leader after an edit of LAPACK |
| A restart compares only the observations of the replaced files and their directories | 72% of the leader during picolibc's `restart` |
| Include options are searched in parallel, and commands are split by runs of characters | 8% of the client in a cached picolibc build |

| Seconds | Before | After |
| --- | --- | --- |
| picolibc: restart | 4.5, 3.9 | 3.7, 3.6, 3.3 |
| picolibc: cached | 5.4, 4.0 | 4.9, 3.6, 3.7 |
| picolibc: clean | 32.2 | 26.4, 27.4, 25.8 |
| LAPACK: restart | 4.6, 4.8 | 4.1, 4.5, 4.1 |
| LAPACK: new build after an edit | 5.9, 5.3 | 5.5, 5.7, 5.8 |
| LAPACK: clean | 60.5 | 65.4, 62.6, 63.1 |

The two columns are from different machines of one kind, and three projects ran at once in the first, so a part of picolibc's gain may be
from that. The guess that these shares would show in LAPACK's wall time was wrong. At a load average of 80, its one `ar` of 2,000 objects took 3 s
of a 5 s run.

The projects' development versions gave identical files too, on eight cores of a machine with load averages of 14 to 125:

| Freezeframe / `ninja`, medians of three, seconds | Cached | Nothing to do | Restart | Clean, two runs |
| --- | --- | --- | --- | --- |
| FlatBuffers | 3.0 / 0.73 | 0.55 / 0.01 | 5.3 / 16.6 | |
| LAPACK | 33 / 57 | 1.05 / 0.12 | 6.5 / 1.8 | |
| picolibc, 2,890 edges | | | | 86 / 31, 87 / 31 |
