# One edit among 30,000 edges

## Problem

A model tester's edit of one file among 30,000 edges took 8 s, where `ninja` took 0.3. The project here has 300 libraries of 99 `cp` edges and one `cat` edge each, and one
program: 60,000 files, and three tasks after an edit. `ninja` finds nothing to do in 0.24 s. All figures are from eight reserved cores of a 32-core machine whose other cores were saturated.

## Where the time went

| Stage, ms | Before | With the omitted edges | And without profiled code |
| --- | --- | --- | --- |
| JVM | 210 | 196 | 209 |
| Summary | 300 | 303 | 189 |
| State, manifest and scan | 911 | 799 | 548 |
| Outdated edges | 439 | 373 | 258 |
| Upload, plan and submission | 1,495 | 258 | 336 |
| The run | 1,145 | 1,712 | 1,751 |
| Download, publication and state | 755 | 314 | 264 |
| New summary | 639 | 180 | 193 |

Each column is one run. The second also has the smaller changes below.

## Options

| Option | Outcome |
| --- | --- |
| Omit the up-to-date edges from the plan | Chosen from 1,000 such edges on, except for runs that are submitted for debugging. The leader gets their observations, and refuses a replacement that one of them has read. |
| Let the leader add omitted edges on demand | The client would still create all tasks, which is a third of the cost. Not built. |
| A resident client | Would save the JVM, the parser, the state and the compilers' warm-up. It is a further process with credentials and a lifetime. Not built. |
| `-XX:TieredStopAtLevel=1` | Planned after 1,307 instead of 1,661 ms. It loses the SHA and AES instructions. |
| Compiler directives that exclude all but the cryptography from C2 | Chosen: 1,263 instead of 1,671 ms. Profiled code has counters for which eight threads contend. |
| A larger young generation, replayed AOT profiles, nine compiler threads, `Tier3DelayOn=0` | No gain: 1,763, 2,129, 1,667 and 1,715 ms. |

Smaller changes, which were not timed separately: the state is parsed and serialized in parallel; `.ninja_log` is read once and appended to; the history is compared again only at the changed
paths; the summary's unchanged parts are copied; a listing inlines at most 256 KiB of subdirectories, where an edit had uploaded two listings of 3 MB; the upload overlaps the selection of the edges.

**The guess that the run's time came from its 30,000 tasks was wrong.** With three tasks, each waited 500 ms for its worker to read the kept layer again (`LayerFingerprint`).

## A second profile

The machine had a load of 55 to 150, and another workload shared the eight cores, so differences below 0.2 s are noise. Each column is one run.

| Stage, ms | Before | After |
| --- | --- | --- |
| JVM | 244 | 224 |
| Summary | 263 | 293 |
| State, manifest and scan | 732 | 659 |
| Outdated edges | 410 | 396 |
| Plan, state and submission | 105 | 176 |
| The run | 813 | 265 |
| Download, publication and state | 281 | 244 |
| New summary | 154 | 175 |
| Total | 3,003 | 2,434 |

Fourteen edits then took 1.6 to 2.9 s, with a median of 2.3 s. **The required 1.3 s is missed**, and no idle machine has been measured.

| Change | Gain |
| --- | --- |
| A worker reads a kept layer again only after a change | The three tasks wait 135 instead of 727 ms for their inputs. |
| The search for an edit during the run covers only the files that its tasks have read | Writing takes 56 instead of 140 ms. |
| The omitted edges' observations are collected once | 46 ms less after the run, and as much more before it. |
| The summary starts with the most recently edited sources | None for a random file, which is all that was timed. |
| The history is serialized during the selection of the edges, and subsets are collected in parallel | None in 14 alternating pairs. Reverted. |
| An initial heap of 6 GB; a young generation of 256 MB; eight collector threads | The first is 0.3 s slower, and the others change nothing. |

The client spends 5.3 to 7.5 s of CPU time, and the profile is flat: 18% compiling, 11% in `lstat`, 6% collecting, and no other method above 2%. On eight cores that alone is 0.7 to 0.9 s.
What stands in the way is that each command parses and compares 60,000 entries in code that has just been compiled. Only a resident client would remove that.

## A third profile, and an idle machine

The serial walk of the graph spent most of its time in cache misses of its lookups. They now precede it in parallel, as do the subsets, and the state is read during the check of the summary.
These changes were timed together. Medians of seven alternating edits on eight shared cores, at a load of 90, in ms:

| Stage | Before | After |
| --- | --- | --- |
| JVM, summary, state, manifest and scan | 1,091 | 1,123 |
| Outdated edges, plan and submission | 507 | 469 |
| The run | 349 | 309 |
| Download, publication and state | 156 | 141 |
| New summary | 138 | 78 |
| Whole process | 2,255 | 2,132 |
| Its CPU time | 7,297 | 7,500 |

Reading the state early gained nothing there, since the cores are busy until the scan ends.

**Wrong guess:** that an idle machine would meet the target. On 32 idle cores, three new clusters took 1.77 to 1.85 s for their fourth and fifth edits, against 0.24 to 0.35 s for `ninja`.
**The required 1.3 s is missed.** More cores do not help a chain of short stages in a new JVM, so a resident client remains the only known way.

The first three edits took 5.8 to 8.2, 4.7 to 6.2 and 3.4 to 4.4 s. The likely cause is that each of the four workers once creates a layer with the clean build's 30,000 outputs. That was not confirmed.
