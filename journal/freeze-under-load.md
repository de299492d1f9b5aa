# The freeze in start bursts and builds

Times are in milliseconds, on shared two-core virtual machines with ten workers each and the signal freezer. Tasks use `--task-program python`.
There `python3` is a shell wrapper, so each task begins as a tree of up to seven processes.

## Causes

A real-time sampler read the wait channel of each control and supervisor thread, the JVMs logged safepoints, and stops older than 70 ms logged
kernel stacks. On 20 machines, 21 pauses from the start of all-live took up to 1,319, and 194 pauses of nightly 52 at p50 and 278 at p99.

| Cause | Evidence |
| --- | --- |
| Priority inversion in the worker | The control thread waited in a futex for up to 2,200. One collection took 2,227 to reach its safepoint, and 24 to run. |
| What competes in a burst | About 35 runnable threads of normal priority per machine: TLS verification, ten compilers, carriers and network threads. |
| Deep trees | One poll round per level, and threads in page faults, `fork` and `exit`. |
| First touch of memory | Three of nightly's few samples were clearing new pages. |
| Not the log | No commit took over 9. |

## Each change alone

27 machines ran one variant each, in the same run. The figure is a machine's time from its first directive to its last acknowledgement.
It omits the wait for a blocked control thread on the first worker. Machines differ by up to a factor of two, so only large differences count.

| Variant, three machines, about 210 samples in each of two runs | p99 | Maximum | Longest safepoint |
| --- | --- | --- | --- |
| Before, but without forced collections: serial, 8 MiB young | 427, 971 | 1,468, 1,270 | 1,636, 737 |
| G1 with 64 MiB young, nice -20, compiler at nice 0, both [rules](#pending-stops) | 665, 429 | 1,327, 1,404 | 1,074, 725 |
| That with the serial collector | 576, 236 | 1,406, 717 | 178, 191 |
| With the compiler at nice 10 | 922, 892 | 1,255, 1,497 | 811, 1,898 |
| With nice -10 | 713, 535 | 1,530, 1,250 | 1,167, 831 |
| With `SCHED_RR` | 410, 294 | 1,257, 1,268 | 1,151, 688 |
| Without rule 2 | 791, 390 | 2,399, 1,598 | 819, 721 |
| Without the worker's warm-ups | 807, 844 | 2,361, 2,065 | 333, 269 |
| Without inspections before the thaw | 427, 664 | 1,915, 1,728 | 863, 1,129 |

None removed the tail. A third run took only the burst, with the parallel collector and without warm-ups:

| Variant, four or five machines, 53 to 67 samples | p90 | Maximum | First pause, maximum | Safepoint, p50 |
| --- | --- | --- | --- | --- |
| Plain | 255 | 1,103 | 165 | 72 |
| Every JVM thread at nice -10 or lower | 544 | 3,825 | 544 | 92 |
| One setup at a time | 231 | 500 | 159 | 62 |
| That with a pre-touched heap | 201 | 610 | 155 | 22 |
| One setup at a time, with warm-ups | 157 | 484 | 26 | 67 |

The limit on setups, the pre-touched heap and the warm-ups stay. A worker then has about 240 MiB resident instead of 135.

## Wrong guesses

- **G1 avoids long pauses.** Its young collections stopped the worker four to six times as long as the serial collector's.
- **Favoring the whole JVM ends the inversion.** The competitors are the other workers' threads, which then starve the stopping tasks.
- **The stop's own priority or its number of rounds sets the tail.** Nice -20 and rule 2 are within the noise. `SCHED_RR` may be
  better, but a real-time thread that spins inside the JVM could lock out the thread that it waits for.

## The inversions

A thread inside each worker then sent a no-op to the control and supervisor threads every 40 ms, and logged the kernel and Java stacks of
one that had not answered after 50. Three clusters of 15 machines ran one variant each. Machines differ, so only large differences count.

| The freeze waited for | Longest wait | Change | Afterwards |
| --- | --- | --- | --- |
| The channel lock, held by a preempted network or virtual thread | 1,582 | Those threads hand their calls to the socket thread, which is favored | No longer among the frequent stalls |
| An attempt's launch, on a virtual thread | 1,278 | A sandbox starts its command only at its first thaw, so a launching attempt acknowledges at once | Gone by construction |
| `stat` of an idle task inside `exec`, which holds `exec_update_lock` | 2,255 | The first read is of `status`, which takes no such lock | The burst's slowest pause fell from 3,513 to 714, in runs that also differed in the probe |
| A stopping task at nice 0, among 35 runnable threads | 1,890 | Nice -15 for it (now -18), with a favored socket thread | 27 stops over 400 ms instead of 428 |
| `Thread.start` on the control or supervisor thread | 939 | The two executors start their thread in advance | Not timed alone |
| Young collections | 1,044 | Rare collections (above), and promotion after one | 21 over 150 ms instead of 186; promotion showed no clear gain |

| 15 machines, the release and the new code side by side | Release 81491b7 | New |
| --- | --- | --- |
| nightly with 56 GB, 200 pauses: p50, p99, maximum | 89, 290, 366 | 72, 177, 222 |
| Slowest pause of a start burst, native tasks, two runs | 1,411 and 1,804 | 619 and 1,049 |
| Median pause of that burst, which now lasts longer | 74 and 61 | 148 and 129 |
| all-live, 120 pauses: p50, p99 | 57, 138 | 58, 203 |
| The same with the release's nice values in the new code | | 72, 357 |

The steady all-live load has gained nothing. [Inspections](frozen-time.md#cost) cost about what the changes save there.

At 200 machines, the variant that raised priorities before the signal (501282b6) gave 92, 211 and 288 over 1,000 all-live pauses, on a
cluster that had run a build. Its heartbeat check is void: the benchmark held one freeze for 3.1 s, which reran every task. The manual's
nightly and Python rows for 2,000 workers are from that variant too. The final code gave 106, 284 and 318 over 400 pauses on a new cluster.
Whether the order or the cold cluster explains the difference was not measured.

### More wrong guesses

- **A concurrent collector ends the collection pauses.** Shenandoah had 585 safepoints over 80 ms, 190 in its generational mode, against 49
  with the parallel collector, and a worker took 450 MiB. Each of its cycles has four safepoints, and each waits for every thread.
- **`SCHED_RR` for the worker's threads.** The median rose from about 110 to 152, presumably because polling starved the stopping tasks.
- **Short time slices** (`sched_setattr`, 0.3 ms) and **a young generation of 128 MiB** showed no gain.
- **Raising the priority before the signal** avoids the slower `status` file. A review found that children forked in between kept nice -11:
  six in 430 cancelled stops.

## Pending stops

Two rules that need no scheduling were built and then removed.

1. A single-threaded process that is blocked in a page fault, `read` or `fsync`, with SIGSTOP pending, no tracer and no writable shared
   mapping, counts as stopped. In nightly, 94 stops took over 70 ms, and the frequent ones were all runnable, mostly inside a `write` that
   was clearing new pages. The rule covers none of those, and a `write` in progress must be awaited, since nobody may see a frozen task's files
   change. A runnable thread in user mode cannot be told from one in a `write` without root.
2. The children of a parent are signaled with it if its `schedstat` shows that it has stayed blocked in a call that is no wait. That saves a
   poll round per level of a tree, and was within the noise.

## A lock that a child holds

A new test stops four processes that append to one file, on a core with 32 busy processes. The signal freezer needed 28 to over 60 s in three
of four trials, and the cgroup freezer over 60. A parent waited for the inode's lock, which a child held at idle priority, and the child got
neither its signal nor its priority before the parent had stopped. The same held for a main thread and the other threads of its process.

A thread in uninterruptible sleep with its own stop pending is in no wait for a child and cannot enter one. Its children and sibling threads
are therefore signaled, although it does not count as stopped. The cgroup freezer had raised no priorities at all. The whole test now takes under 2 s.

## Switches drawn per pause

Comparing clusters had resolved only large differences. In four further experiments on 26 machines, each machine drew every switch at random
for each pause, and logged the time from its first directive to its last acknowledgement. A regression on the logarithm, with terms for the machine
and the pause, gives each switch's effect alone. There are about 3,000 samples of native tasks, 2,000 of Python tasks and 1,000 of their start.
Twice the standard error is about 2%, 3% and 5 to 8%.

| Switch; change in percent | Native | Python | Start burst | Kept |
| --- | --- | --- | --- | --- |
| Nice -18 for stopping threads instead of -11 | -3 | -7 | -7 | Yes. The thaw takes 3 to 8% longer. |
| `stat` instead of `status` for a process known for 10 s | -6 | -4 | -3 | Yes |
| `stat` for every process | -7 | -7 | -16 | No: it waits for an `exec` |
| Poll delay of 1/32 of the stop's age instead of 1/4 | -1 | -5 | -3 | Yes |
| First inspection after 150 ms instead of 60 | +1 | -3 | -4 | Yes |
| Timers are sampled early in a stop that will probably need it | -1 | +1 | +5 | Yes. The thaw takes 37%, 32% and 0% less time. |
| Signaling the children of an uninterruptible parent | +1 | 0 | -5 | Yes |
| Rule 2 above, with `schedstat` | +2 | +2 | -8 | No: a parent that reads a signalfd would consume the evidence of the stop |
| The second walk reads only the main thread of a leaf | -2 | -6 | 0 | No: it would miss a thread that a tracer restarts |
| Every thread gets its signal and priority at once | +2 | -2 | -1 | No. The thaw takes up to 19% longer. |
| Nice -20 for the worker's threads; -10 | +6; -1 | +3; +3 | +2; +8 | No |
| `SCHED_BATCH` for them | -2 | -4 | -7 | No: the figure omits the slower wake-up of the control thread |
| First poll after 0.5 ms instead of 3; after 6 | +8; +3 | 0; -1 | -1; 0 | No |
| `sched_setattr`; not reading stopped parents again; polling every stop in each round; no inspection while a stop is pending | Within the noise | | | No |

A typical machine stops its 150 native tasks in 16 ms, yet the client's median on that cluster was 82 to 133. Sampling both CPUs every
millisecond showed why. In the slow pauses, the slowest machine's vCPUs did not run for a quarter to two thirds of the time, except in
one that coincided with the first inspections. Stolen time was 5 to 45% of the workers' busy time, and 80% or more on two replicas and the client.
The first inspection of an unknown program also loaded about 15 classes from the jar, so the training run of the caches now has one.

## Faults during a build

The [manual](../docs/reference/performance.md#separate-machines) has the figures. Those runs still drew five of the switches above at random. In the
slowest pauses of the run without faults, a task spent up to 214 ms inside one `write`, clearing pages that the host first had to provide.

The first script killed all three replicas by mistake, three times, and started them 2 s later. Those freezes took 6.2 to 8.3 s, so 490 tasks ran again,
nearly all because they read a clock. For the next 50 s most pauses were partial, presumably because pauses spare a task that was disturbed three times in a row.

Two of eleven start bursts with switches reran a task, because a stop had lasted 2.4 s. On the slowest machine a thaw can wait over a second for its
inspection, and the next pause then continues the stop.

## The compile queue

Sampling from inside the JVM had shown only that a thread waited in a futex. `perf` then recorded the native and Java stack of every context
switch of the control and supervisor threads, during a burst of Python tasks on new workers. Nearly all long waits were for one lock, that of
the JIT's compile queue. A thread takes it when one of its methods becomes hot. The compiler holds it while it scans the whole queue for the next
method, which was its most frequent function. Two of our own options, meant to get the warm-up compiled, kept that queue long.

Four machines ran each variant for 16 s. The figures are per machine, as ranges.

| Variant | Waits over 50 ms | Longest, ms | Compilers' CPU time, s | Verifying certificates, s |
| --- | --- | --- | --- | --- |
| Before | 14 to 46 | 240 to 365 | 5.5 to 7.1 | 2.7 to 3.3 |
| Default `Tier3LoadFeedback` and `TieredCompileTaskTimeout`: kept | 6 to 13 | 143 to 341 | 4.1 to 4.4 | 3.3 to 3.8 |
| That with default thresholds; other threads used a tenth more CPU time | 7 to 14 | 97 to 275 | 2.7 to 3.2 | 3.2 to 4.1 |
| The compiler at nice -10 | 8 to 36 | 165 to 311 | 6.0 to 8.1 | 2.8 to 3.5 |
| Second run: ECDSA by OpenSSL alone: kept | 19 to 32 | 265 to 575 | 6.0 to 6.5 | 1.3 to 1.5 |
| The default queue alone | 6 to 13 | 128 to 182 | 3.3 to 3.8 | 2.6 to 3.8 |
| Both | 8 to 13 | 212 to 321 | 3.5 to 3.7 | 1.5 to 1.6 |
| Both, with two carriers instead of eight | 4 to 16 | 83 to 230 | 3.5 to 4.0 | 1.4 to 1.7 |

**The guess that cheaper handshakes would shorten those waits was wrong.** They stay because they save 2 s of CPU time per machine.

The profiles led to four smaller changes. None was timed alone on a quiet machine.

- A worker loaded the classes of a partial report from the jar when its stop first took 50 ms, which cost an already slow machine 70 ms of CPU time.
  The warm-up now sends one.
- Recording a cut woke a virtual thread, which can start a carrier.
- An inspection parsed the executable twice, and read each socket twice. The inspectors' CPU time fell from 1.9 to 1.0 s in 10 s of pauses, in one run each.
- The freezer's system calls use the downcall without `errno`.

All of it alternated with the code before (ebf091d0) on 16 machines, each time with a new cluster:

| Python tasks | Before | After |
| --- | --- | --- |
| Start burst, median of 21 to 24 pauses | 151, 166, 175 | 115, 131, 134 |
| Its slowest pause | 444, 603, 689 | 321, 842, 362 |
| Afterwards, median of 40 | 66, 63, 62 | 63, 63, 67 |
| Last thaw, median of all | 536, 883, 718 | 368, 299, 441 |
| Cycle, median of 8, which mostly waits for the `python3` wrapper | 441, 697, 633 | 733, 663, 614 |

**Inspections do not set the steady tail.** On 30 machines, 150 pauses of native tasks had p50 60 and p99 303 with them, and 76 and 307 with
timers and clocks never sampled. In a further run, seven of the eleven slowest pauses waited for one machine, from which the host had stolen as much
time as it had used. In the steady load the freeze's threads hardly ever block.

On 200 machines these changes did **not** reach the targets. The build's p99 was 187 instead of 210, and the burst's slowest pause 816 instead of 840.
All-live was worse than on the previous cluster: p99 385 and 441 in two runs, against 284. During the first, stolen time was 166% of the leader's busy
time, and 52 to 96% on five workers' machines. One of those five was the slowest in nine of the second run's eleven slowest pauses. The old code did not
run on these machines, so a regression is not ruled out. The three cycles of over 1 s waited 790 to 853 ms for the thaw on one other machine.

## What remains

With ten workers on two cores, a burst is bound by CPU time: TLS handshakes, ten compilers and 150 process trees. Its slowest pauses are the first three
of a new cluster, when a thread of normal priority can still be preempted while it holds the compile queue's lock. Raising the other threads' priority
whenever the control thread blocks was not built: it needs constant polling, and a task could inherit the priority.
