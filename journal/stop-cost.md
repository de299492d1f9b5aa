# What a stop costs with 3,000 tasks on one machine

## The problem

With ptrace and [virtual time](virtual-time.md), 3,000 tasks on 32 vCPUs froze in about 100 ms at the median. Signals took 31 ms at 897d5b6f, and the required p99 is 80 ms.
Pauses follow a resume by 0 to 100 ms in this benchmark, so most of them also wait for the rest of a thaw.

## The limit

`benchmarks/bare-stop.c 32 94` stops as many sleeping processes from C. Medians of 21 stops in milliseconds, from two runs on the idle machine:

| | One thread per worker | One thread per task |
| --- | --- | --- |
| SIGSTOP and `waitid` | 6.9, 6.6 | |
| Seize, interrupt and `waitid` | 6.9, 7.1 | 22.8, 23.6 |
| The same, with the five procfs reads of a thread in a timed wait | 13.6, 14.0 | 25.3, 25.3 |

So ptrace costs no more than a signal, and **a tracer thread per task costs more than everything else**. With the two commits, the limit is about 35 ms for this design, and 23 ms with a shared tracer.

**Wrong guess.** On eight cores of a busy machine the two columns were equal (28 and 23 ms), so the shared tracer was not built. The idle machine was measured only after the changes below.

## Where the time goes

On the 32 vCPUs, tracer threads used 39% of all CPU time between pauses and in them, or about 1.5 ms per task and cycle, 54% of it in the kernel. Without the cache of the search for timers they used 54%.
A profile of four workers on eight cores, which needed 0.44 ms per task and cycle, split the tracers' time like this:

| Step | Share |
| --- | --- |
| Before the acknowledgement: sampling the start of waits; finding and seizing threads; waiting; examining threads that are late | 10%; 12%; 4%; 5% |
| Parking and waking | 13% |
| Suspension and examination, after the acknowledgement | 18% |
| Release | 11% |
| Ending restarted waits on time | 9% |

The inspection already follows the acknowledgement. The sample cannot, because the interrupt overwrites what it reads.

## Changes

Eight workers with 750 tasks on eight cores, at a load of 170 to 250 on 32. One run of 60 pauses each, so only the first change is above the noise. Medians in milliseconds:

| Variant | Freeze | Slowest confirmation |
| --- | --- | --- |
| All changes | 49 | 25 |
| Without the longer wait for a trap, 0.4 ms per concurrent stop | 58 | 32 |
| Without the control thread's and the supervisor's priority over the tracers | 52 | 24 |
| Without both, without a stop that cancels a queued thaw, and with polls for the trap that ends a wait | 66 | 32 |

Fewer allocations, and a postponement of the suspension that wakes no tracer, were in all variants and were not measured alone.

The idle 32 vCPUs, 150 pauses, three alternating runs. The second commit also has unrelated changes. The host was contended in the second run of the first.

| Milliseconds | Before, 7b458c4e | After, 0faa283d |
| --- | --- | --- |
| Freeze, p50 | 92, 113, 93 | 84, 88, 87 |
| Freeze, p99 | 165, 327, 213 | 144, 268, 161 |
| The last acknowledgement, p99 | 139, 287, 104 | 98, 115, 97 |
| Slowest confirmation: p50; p99 | 58, 71, 60; 129, 261, 94 | 52, 54, 54; 74, 81, 84 |
| Committing the pause, p99 | 18, 142, 14 | 39, 105, 41 |

**The required p99 is missed by a factor of 2 to 3,** and the median is 2.5 times the limit of this design. The slowest freezes are now the first three, and one or two in a row whose time is apparently spent before the workers are asked.
Why the commit's tail has grown was not examined. The coordinators share the cores, at a lower priority than the workers.

## Large tasks

The idle machine, two runs of five pauses that last about 0.1 s. On eight cores of the busy one, the 8,000 threads took 160 ms at the median.

| Milliseconds | p50 | First | Required |
| --- | --- | --- | --- |
| Freeze of 8,000 threads; bare signals take 33 | 262, 260 | 342, 331 | 200, missed |
| Thaw of two tasks with 2,000 processes each | 242, 200 | Presumably the slowest: 1,973, 1,720 | 1,000, missed once per task |

Both are serial on one tracer thread. Per thread, the read of `syscall` is a third of the stop, that of `children` a fifth, and ptrace a fifth. The first thaw waits for the activation of virtual time,
about 0.8 ms per process, which a freeze of 2 s would hide.

`benchmarks/make-after-pause` on eight idle cores gave 1,547 and 1,543 ms against 1,189 and 1,181 for C files of 120 ms: **30% slower, where 10% is required.** C++ files of 600 ms gave 1,222 and 1,353 against 1,236 and 1,197.
The worker spends 2.6 ms per compile, with a flat profile: a fifth each in patching `stat` sites and in receiving calls, and a sixth each in execs and in waiting.

## A prototype with one tracer thread per worker

Commit b2a01930, which was not merged, gives the sandboxes turns on one thread, and ends a stop's first turn after the seizures. The idle 32 vCPUs, 100 pauses, three alternating runs, all checks passed:

| Milliseconds | A thread per task, 093e600a | Shared, b2a01930 |
| --- | --- | --- |
| Freeze, p50 | 94, 96, 91 | 69, 63, 63 |
| Freeze, p99 | 196, 207, 147 | 144, 124, 130 |
| The second pause | 138, under 121, 150 | **373, 400, 345** |
| The slowest after the third pause | 196, 332, 142 | 92, 98, 125 |
| Until the slowest worker has the pause, p99 | 74, 73, 68 | 18, 20, 21 |
| CPU seconds of the whole benchmark | 1,177, 1,147, 1,123 | 982, 943, 935 |

It gains a third, and most of the tail, but still misses 80 ms. The second pause presumably waits for the activation of virtual time, whose injected calls now run one after another.
The slowest confirmation still takes 40 ms, against 14 in C. Only `FreezerTest`, `InspectionCacheTest` and `StatSitesTest` have run with it. Before it can be the default:

- A seize that waits for an exec, an injected call, a single step, a handover to a debugger and a thaw's wait for a seizure each block all tasks. A held thread can change its tracer only through
  a signal stop or by being parked, as in `RetainedThreads`. So the shared thread may be best used for tasks that were simple at their last stop, with a thread of their own for the others.
- A stop has to overtake the queued turns of thaws and activations, and a task with 8,000 threads has to yield within its turn.
- A signal breakpoint waits on the tracer thread, and has not been adapted.
- A sandbox's tracees are killed by PID instead of by the thread's exit, which needs a review for reused PIDs and for a frozen cgroup.

## Not built

| Option | Why not |
| --- | --- |
| The tracer reports to the control thread, without the supervisor | It saves one of six wake-ups. But the watchdog's exemption would follow the acknowledgement, and a worker that stalls in between would lose a frozen task. |
| The control thread wakes the tracer too | The confirmation still needs the supervisor, so the slower of the two wake-ups remains. |
| No relay | The leader would send four times as many frames. The bare broadcast [misses 200 ms](full-size.md) on those machines too, and neither this nor the two above could be measured without them. |
| No sample for short waits | Each stop would lengthen such a wait by up to its timeout, which adds up against the task's deadlines. |
| Smaller procfs costs through open files | 4 KiB and a descriptor for each file and thread. |

## With replays and the urgent queue

The same benchmark with 60 pauses on the idle 32 vCPUs, three alternating runs, all checks passed. The median gains little, and the whole benchmark needs 14% less CPU time.

| Milliseconds | 222f3253 | 5bce8974 |
| --- | --- | --- |
| Freeze, p50 | 97, 95, 96 | 93, 95, 89 |
| The slowest freeze | 219, 161, 149 | 167, 156, 144 |
| CPU s of the whole benchmark | 1,088, 1,032, 1,053 | 919, 894, 904 |

## Scheduling switches, drawn per cycle

**Question.** Can a thread per task reach the shared tracer's figures through scheduling alone? A temporary build drew each switch from a hash of the epoch, so all variants share one run on the idle 32 vCPUs.
The figures are medians of the freeze in milliseconds, over 110 to 190 pauses each (24 to 30 in the third experiment) and all values of the other switches. A pause follows a resume by 0 to 100 ms.

| Switch | Without | With | Kept |
| --- | --- | --- | --- |
| `SCHED_FIFO` for the control thread and the supervisor; slices of 0.1 ms | 78 | 101; 93 | No |
| `SCHED_FIFO` for the tracers; nice -5 | 88 | 110; 87 | No |
| `SCHED_BATCH` for the tracers, in three experiments | 88, 93, 72 | 79, 88, 70 | No: the means of the last two are equal. |
| A worker wakes one tracer at a time for a thaw, and moves on after 3 ms | 90 | 77 | No, see below |
| It wakes two at a time, also for a stop | 90 | 103 | No |
| A tracer runs on its waker's CPU; on a fixed CPU per worker | 83 | 101; 86 | No |
| No migration for the skew of the scheduler's clock, which would be wrong | 94 | 88 | No |

The serial thaw gains only because the next pause finds more tasks still stopped. With 0 to 600 ms between resume and pause it gave 78 against 84, in 30 pauses each, and it makes every thaw slower.

**Wrong guesses.** Cold caches were to explain why a task costs more on 32 vCPUs than on eight, but pinning changed nothing. Then a convoy on the kernel's task list lock was, behind the wake-up of a waiting tracer.
But polling every 2 or 8 ms instead of waiting gave 81 and 76 against 70, and a seize, which takes that lock, needs only 20 µs.

## What stands in the way

The same build timed the steps of each stop, with 0 to 400 ms between resume and pause. A worker has 94 tasks and, in effect, one vCPU. Medians over workers and pauses:

| Mean per task, from the directive | ms | Per task, on the tracer thread | µs |
| --- | --- | --- | --- |
| The supervisor has asked the tracer | 6 | procfs: reads, opens, closes and `statx` | 90, 48, 14, 12 |
| The tracer has a CPU | 15 | The interrupt, which wakes the task | 74 |
| The stop is confirmed | 32 | Seize; polls | 20; 20 |
| The worker reports, after its last task | 50 | All CPU time | 312 |

So the stop is bound by CPU time: 29 ms in a worker's tracers, 3 in its control thread, and presumably the rest in the tasks' traps and in context switches. The freeze then takes 70 ms at the median, and more if it meets a thaw.
No step dominates. Leaving out the sample of waits altogether, three of the procfs files, gained 4 ms. A p99 of 80 ms needs half of that work, and the shared tracer removes a third.

## Large tasks: parallel reads

The `syscall` and `children` files of a process with over 128 threads are now read by up to eight threads. The tracer takes part, and waits only for batches that have begun, so a blocked read delays no other task.
With 8,000 threads on four cores of a machine at a load of 40 to 70, seven freezes took 276, 144, 143, 135, 134, 156 and 139 ms before, and 204, 122, 92, 92, 98, 89 and 127 ms after. That is one run each.

The first thaw of 2,000 processes is unchanged. Activating virtual time takes about 1 ms per process: 0.37 ms of CPU time in the tracer, up to 0.27 in the process, and the rest in wake-ups, since five injected calls and the final trap
are eleven round trips. Only the tracer thread can make those requests. Under 0.5 ms would need the calls of many processes to be interleaved, which was not built.

Those threads and processes call `sleep` in C. `benchmarks/freeze_limits.py` is harder, and the manual has its figures from the idle 32 vCPUs. Its 8,000 Python threads froze in 230, 270, 317, 343 and 424 ms, and in 214 to 391 in
a second run, **which misses 200 ms and grows with each pause**. They wait for an absolute time, so each thaw has to translate 8,000 restarted calls, and the next pause follows after a second. Whether that backlog is the cause was not examined, and the code
before the parallel reads did not run this workload. Its thaw times include the script's own reads of 4,000 `status` files.

Three runs of the 3,000 tasks on that day gave medians of 101, 88 and 98 ms and a p99 of 229, 202 and 296, while the vCPUs waited 36, 3 and 13 s for the host. They did not alternate with older code.
`benchmarks/make-after-pause` gave 1,537 against 1,159 ms for C, and 1,321 against 1,366 for C++.
