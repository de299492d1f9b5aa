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

## Not built

| Option | Why not |
| --- | --- |
| One tracer thread per worker | The largest remaining gain. A seize blocks during an exec, and an injected call until its thread has a CPU, so each needs a way to leave the shared thread. |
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
