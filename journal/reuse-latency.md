# The cost of a build that reuses results

## Problem

On eight cores, a build with nothing to do took 0.5 to 0.7 s, a clean build of picolibc from the cache 3.7 s against ccache's 2.3, and a
restart 3.5 to 5 s against `ninja`'s 0.9 to 1.8. LLVM's sources could not be obtained, so OpenBLAS, with 3,155 edges, is the large C project.

Its first configuration was unfair to ccache, which took 16 s. CMake applies no launcher to assembly files, and ccache does not cache the Fortran tests.
With `ASM="ccache cc"` and no tests, ccache covers every edge except the archive.

## Where the time went

CPU profiles came from a machine that lost up to 45% of its time to other guests, so only their shares mean anything.

| Cached OpenBLAS | Share of all processes' CPU time |
| --- | --- |
| Parsing and comparing the observations, in the leader and again in the client | 20% |
| JIT compilation in the client and the coordinators | 12% |
| Workers: reading tables and outputs, verifying and pinning | 7% |
| The client's download, which created four files per result and deleted three | 5% |
| Workers: creating the source layer, which no task then uses | 4% |
| Expanding commands, and searching them for options | 5% |

| Restart of LAPACK on a quiet machine | Seconds |
| --- | --- |
| `restart`: JVM, TLS, upload, finding the readers | 0.6 |
| Scan and compile, with their commits and saves | 0.3 |
| Verdicts on 2,000 stale compiles, and the archive's cache miss | 0.2 |
| The archive | 2.9 |
| Saving it | 0.3 |
| Download, publication and state | 0.4 |

The roofline of a build without work is the JVM's start, about 0.2 s, and one `lstat` per observed path, an estimated 10 ms on eight cores.
That of a restart is `ninja`'s time and one JVM start.

**The guess that verdicts and their commits dominate a restart was wrong.** `ar` and `ranlib` make 19 observed calls per member, of which nine are `fstat`
in the form `newfstatat(fd, "", AT_EMPTY_PATH)`. A seccomp filter cannot see that the path is empty, and the flag is valid with any path, so
skipping these could lose a read. OpenBLAS's archive took 4.8 s, where `ninja` takes 2.5 for the whole edit. picolibc's 108 links took 1.6 s.

## Each change

Each row is a client with all changes down to it. They ran in random order against one cluster, three times, on eight cores of a quiet machine.
The cluster had all changes, so the leader's part of the first one is not in the table.

| Seconds | OpenBLAS cached | OpenBLAS, nothing to do | picolibc, `--attach` after a restart |
| --- | --- | --- | --- |
| Before | 5.08, 4.73, 4.38 | 0.62, 0.68, 0.63 | 2.41, 3.04, 2.48 |
| Each distinct observation parsed once, and only outputs staged | 3.53, 3.26, 3.99 | 0.52, 0.52, 0.51 | 2.28, 2.31, 2.34 |
| Results recorded during the publication | 3.46, 3.39, 3.79 | 0.65, 0.55, 0.69 | 2.17, 2.28, 2.22 |
| Commands expanded once | 3.39, 2.97, 3.54 | 0.54, 0.51, 0.59 | 2.16, 2.20, 2.50 |
| The summary | 3.64, 3.33, 3.36 | 0.45, 0.36, 0.34 | 2.48, 2.43, 2.11 |
| Start-up caches trained on an edit and a restart | 3.48, 2.92, 3.27 | 0.37, 0.34, 0.39 | 2.20, 2.30, 2.45 |
| Removed: compilers queried while the plan is created | 3.41, 3.70, 3.72 | 0.37, 0.45, 0.36 | 2.37, 2.41, 2.21 |
| Removed: four connections for a burst of results | 3.44, 3.72, 3.63 | 0.35, 0.47, 0.37 | 2.26, 2.46, 2.20 |
| Removed: digests serialized during the run | 3.39, 3.21, 3.27 | 0.52, 0.33, 0.33 | 2.46, 2.15, 2.19 |

Only the first change and the summary gain more than the noise. No change moved picolibc's new build after an edit, at 3.0 to 3.9 s with two outliers.

Two changes of the leader were also removed:

| Change | With | Without |
| --- | --- | --- |
| Four batches of 256 verdicts at once: the third cached build of OpenBLAS | 3.43, 3.56, 3.72 | 3.60, 3.80, 4.22 |
| The same for its second | 3.79, 4.02, 5.09 | 3.64, 3.90, 4.19 |
| Preferring the worker of the run's latest success: OpenBLAS, `--attach` after a restart | 4.93, 4.88, 5.13 | 4.79, 4.79, 4.76 |

## The summary

| Option | Outcome |
| --- | --- |
| A resident client | Would save the JVM's start too, but is a further process with credentials and a lifetime. Not built. |
| A cache of the parsed manifest | The check of the history takes as long, and runs beside the parser. Not built. |
| A list of file statuses, written by a build without work | Misses the usual case, the first such build after one with work. Not built. |
| The observations of the whole build, written at its end | Chosen. It takes the digests that the build has, and the usual comparison decides. |

## Source layers and shared tables

Temporary spans in all processes gave these timelines of OpenBLAS, one run each. The host was contended and about half as fast as above.

| Stage, seconds | Restart | New build after an edit |
| --- | --- | --- |
| JVM and TLS | 0.65 | 0.57 |
| Summary, state, manifest, scan and history | | 1.8 |
| Upload; for a new build also the plan, its toolchains and the submission | 0.19 | 1.8 |
| Finding the readers | 0.25 | |
| Layers for the compile; the compile | 0.02; 0.41 | 0.39; 0.42 |
| The archive's verdict; its layers | 0.11; 0.39 | 0.13; 0.62 |
| The observed archive; resolving its reads | 5.4; 0.19 | 6.3; 0.18 |
| Saving and downloading 13 MB | 0.16 | 0.16 |
| Publication and state | 0.32 | 0.21 |
| Total | 8.3 | 12.8 |

**The guess that saving and downloading the archive matter was wrong.** Two stages were changed. They do not overlap, so each row is one change
by itself. The figures are the last three of five alternating rounds.

| Change | Stage, ms | Before | After |
| --- | --- | --- | --- |
| `TreeDelta` | Both tasks' layers, new build | 700, 455, 799 | 347, 289, 281 |
| | The same, restart | 542, 1,316, 492 | 123, 151, 101 |
| `SharedTableCache` | Finding the readers | 105, 91, 90 | 135, 41, 36 |
| Both | Whole new build | 13,085, 14,985, 13,987 | 12,683, 14,439, 12,702 |
| | Whole restart | 12,017, 14,869, 11,978 | 10,997, 11,301, 11,127 |

The archive took 7.1 to 9.6 s of each. In the first two rounds, the new cluster's workers had no full copy yet, and their layers took 0.7 to 1.5 s.
The first edit after a clean build also needs one, because every output is a change.

The whole benchmark showed no gain for picolibc, but ran at load averages of 60 to 80 and was not alternated with the old code: restarts took 4.0 to
5.1 s, where they had taken 3.3 to 3.6. LAPACK finished one round before its timeout, with 3.9 s for the restart and 11.4 for the new build,
while `ninja` took 5.2 and 4.0 s instead of its usual 1.4.

## What remains

- A new run has a task for every edge, so that a restart can reach it. Its scan, plan and publication take 1.5 to 2 s in these projects.
- The client's profile is flat: a quarter is JIT compilation, and no stage has more than an eighth.
- Small outputs are uploaded again, in packs, by the first build after them.
- Preferring one worker gained nothing with four of them, and was not measured with more.
- The first cached build after the start of a cluster takes 1.5 to 2 s longer than the third.
