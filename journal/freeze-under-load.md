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
| Deep trees | One poll round per level, and threads in page faults, `fork` and `exit`. See [pending-stops.md](pending-stops.md). |
| First touch of memory | Three of nightly's few samples were clearing new pages. |
| Not the log | No commit took over 9. |

## Each change alone

27 machines ran one variant each, in the same run. The figure is a machine's time from its first directive to its last acknowledgement.
It omits the wait for a blocked control thread on the first worker. Machines differ by up to a factor of two, so only large differences count.

| Variant, three machines, about 210 samples in each of two runs | p99 | Maximum | Longest safepoint |
| --- | --- | --- | --- |
| Before, but without forced collections: serial, 8 MiB young | 427, 971 | 1,468, 1,270 | 1,636, 737 |
| G1 with 64 MiB young, nice -20, compiler at nice 0, both rules | 665, 429 | 1,327, 1,404 | 1,074, 725 |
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

## What remains

The slowest pauses of a burst show their time before the safepoint or before the directive is read. The probable cause is the channel
lock, which threads of normal priority hold. A stop of over 2 s then disturbs a script that waits with a timeout, and all-live runs again.
