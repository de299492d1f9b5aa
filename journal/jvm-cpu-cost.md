# CPU cost of a cold JVM

## Problem and method

With ten workers and 150 tasks on one core, a freeze took 1 to 4 s because the JVMs saturated the core.

The figures are from a shared 32-core VM at a load average of 30 to 140, so they are CPU times, read per thread from
`/proc/PID/task/*/schedstat`. Ten local workers with `-XX:ActiveProcessorCount=1` ran `all-live` with 15 tasks and 15 messages per
second each. "Running" is the 10 s that begin 3 s after all tasks execute. A cycle is a pause and a resume, and includes 0.1 s of
running. Variants ran side by side, once each unless stated, and differences under 10% are noise.

## Worker

Milliseconds of CPU time per worker, range of three runs. "Before" has no ahead-of-time (AOT) cache. "After" has the weaker cache of a
machine without Python, whose training run cannot use the task API; with Python the first cycle took 18 ms, 6.6 ms on the control thread.

| | Before | After |
| --- | --- | --- |
| Start of the worker | 4,450 to 4,770 | 1,910 to 1,970 |
| Start of 15 tasks, with handshakes | 1,220 to 1,340 | 860 to 900 |
| Running, per second | 55 to 58 | 27 to 28 |
| First cycle; its control thread | 45; 20 | 22 to 29; 8.5 to 9.4 |
| Next 20 cycles; their control thread | 20 to 21; 5.8 | 14; 3.8 |
| Idle, per second, about 10 s after the start | 3.3 to 4.3 | 4.7 to 5.3, half of it compilation |
| Resident; proportional set size, MiB | 120; 89 | 106; 63 |

Each change by itself:

| Change | Effect | Kept |
| --- | --- | --- |
| C1 only | Worker start 4,250 to 2,830, cycle 18.7 to 13.3, 12 MiB less | yes |
| AOT cache trained on a debug cycle | Worker start 3,140 to 2,120, task start 1,190 to 950, control thread in the first cycle 16.5 to 7.0, 22 MiB less proportional | yes |
| Compile thresholds times 0.25 | Running 46 to 28 with a cache that lacked the task path, worker start 300 more, first cycle 7 more in the compiler | yes |
| Compile thresholds times 0.1 | Running 28 to 24, but 35 instead of 8 in the compiler during the first cycle | no |
| No method profiles, Netty leak detection or JFR events; larger `MetaspaceSize` | 3 MiB less; without a cache, class loading had caused a full collection of 50 ms | yes |
| Compiler thread at nice 10 | Not measured: it changes only wall time, and only on a saturated core | yes |
| Training with thresholds times 0.05, so that replay compiles the pause path early | None: the first cycle stayed at 7.0 on the control thread | no |
| Transparent huge pages; Netty with `Unsafe`; smaller C1 inlining limit | Within noise | no |
| Netty's unpooled allocator | 4 to 6 MiB less (99 MiB with a 6 MiB young generation and less inlining), 7 to 22% more CPU time per blob byte | no |
| Netty's pooled allocator with small chunks, 6 MiB young generation | 101 MiB, a third more collections during transfers | no |
| 4 MiB young generation | One of two workers reached 177 MiB during a 1 GB transfer | no |

The goal of 100 MiB is missed by 6 MiB. The cache accounts for 44 MiB of the resident set and `libjvm.so` for 15, mostly shared.

A first pause now loads no class. What remains of its cost is interpretation, which only some hundred synthetic pauses at start-up
would remove. One mistake: with two live tasks on three training workers, the recorded worker was the idle one, and the first
cycle was back at 14 ms. Nothing failed, and only the measurement showed it.

### SHA-256 without C2

| Hash, in a JVM of its own | Initialization, ms | 256 MiB, ms |
| --- | --- | --- |
| JDK with C2 | 10 | 370 |
| JDK with C1 only | 0 | 2,770 |
| Amazon Corretto Crypto Provider | 610, and 14 MiB | 200 |

Corretto's provider would have used up half of the gain at start-up, and its signed jar cannot be cached. Three downcalls to the
system's `libcrypto.so.3` need no new dependency, and its pages are shared. Saving a 1 GB output on two workers took 12.4 s of CPU
time that way, against 14.6 s with C2. Certificates are still verified in Java, at about 3 ms per signature.

### Messages

A message at a low rate costs about 1.4 ms of CPU time, against about 45 µs in a burst. The profile is flat: each of the six
thread wake-ups per message runs slowly, presumably on cold CPU caches. Keeping a pull open for several answers would save one of them.
It was not built, because the pull after each message tells the sender what was consumed, which keeps payloads out of cut backups.

One channel between Java tasks carried 200,000 single messages at 23,000 to 37,000 per second on new workers. Side by side, C1 only
reached 24,100 and the old options 26,500. The first 20,000 messages ran at 13,000 to 25,000 per second, and at 16,000 to 30,000
on warm workers, so most of that is the warm-up of the tasks' own JVMs.

## Command line

`freezeframe status`, means of ten runs:

| Change, cumulative | CPU time, s |
| --- | --- |
| No cache | 2.2 |
| Cache | 1.9 |
| With `ClientPreloader`; picocli with stack maps, Bouncy Castle unsigned and outside the client's cache | 1.8, against 2.4 side by side |
| Each alone: one compiler thread; no replay of method profiles; native reflection accessors | 1.5; 1.6; 1.7 |
| All three | 1.0 |
| Picocli without Groovy closures and unused converters | 0.9 |

Three alternating rounds gave a wall time of 1.79 to 2.07 s for the second row and 0.44 to 0.57 s for the last, and 0.38 s at a
load average of 30. `debug` with empty input fell from 1.9 to 0.7 s.

The wrong guess was that the cache held what the training run had loaded. It silently leaves out Java 5 class files (picocli) and
signed jars, and one reference to Bouncy Castle made every command verify two jars' signatures, for 0.2 s. The build now rewrites
those jars. A single jar, huge pages, no cache relocation and no bytecode verification gained nothing.

The goal of 250 ms is missed. The rest is interpreted static initializers of TLS, P-256 and Jackson, which no cache of JDK 25 holds.

C1 only would take `submit` of 30,000 tasks from 3.3 to 2.9 s, but a 300 MB upload from 6 to 18 s, so commands that transfer files
keep C2. Turning off C1's profiling (`-XX:-C1ProfileCalls` and four like it) gained the same without that cost, and was not kept
because it runs C2 in a rarely tested mode.

Creating the caches takes about 35 s.

## A cache for short commands

The JVM loads every class of its cache before `main`: 6,500 for the client, including the line editor and the debug adapter. Short
commands now have a cache of their own. Figures are medians of 31 alternating calls of `status`, redirected once, on three cores of a
shared VM at a load average of 70 to 290. The client is CPU-bound there, so they only compare options.

| Change, each by itself | Wall time before and after, ms | Kept |
| --- | --- | --- |
| The smaller cache | 477, 418; 486, 422; 455, 379; 554, 525 | Yes |
| The root locale instead of CLDR, which Jackson's calendar loads | 451, 442; 366, 345; 525, 485 | Yes |
| A class path without the nodes' jars | 379, 366 | No: too little for a second list of jars |
| A stand-in handler for the `http` URL whose construction makes JCE open every jar | 418, 451; 422, 448 | No: the search for a `LoggerFinder` then opens them, later |
| Higher compile thresholds, lower ones for P-256, less inlining, two compiler threads, huge pages, no cache relocation | No gain | No |

The two kept changes together took 554 to 485, 533 to 461 and 510 to 448 ms. That is 12 to 14%, and the goal of 250 ms needs 30%. The
rest is spread out: a quarter of the CPU time is C1 and about a third the interpreter, for picocli's and Jackson's reflection, the table of
P-256 and one TLS handshake for each replica asked.

## Nodes that share a Ninja build's cores

A new default local cluster built libuv (about 400 edges) on 8 cores of a shared VM, 3 s after `local start` had returned. Other work
kept the VM at a load average of 20 to 120, which inflates all CPU times, so only alternating runs are compared.

The first profile, in CPU seconds of one build:

| Threads | Leader | Two followers | Four workers |
| --- | --- | --- | --- |
| C1; C2 | 1.5; 1.5 | 1.3; 0.7 | 4.1; none |
| Raft, with its connections and fsyncs | 4.2 | 4.5 | |
| Control thread and control connections | 2.3 | 0.4 | 1.6 |
| Virtual threads and data connections | 1.6 | 0.8 | 9.8 |
| Timers of timeouts | 0.4 | | 0.1 |
| Collection | 0.2 | 0.3 | 0.2 |
| Total; the same in a second build | 12.3; 8.1 | 8.5; 5.6 | 16.9; 8.4 |

The cost follows the wake-ups, not the work. The compilers of the build evict the CPU caches, so a wake-up costs 50 µs for a timer and
250 to 400 µs for a Raft or control thread. The build had 900 commits, each of which woke about twenty threads. No thread spun, and class
loading did not show in the profile. The followers' virtual threads were the client's leadership probes, which polled every 25 ms.

CPU seconds of the three coordinators, in three alternating rounds. Each row adds one change:

| Variant | Coordinators | Workers |
| --- | --- | --- |
| Before | 17.3, 18.0, 17.5 | 14.3, 13.9, 14.3 |
| Training with a follower, a failover, 141 edges and low thresholds | 14.1, 14.1, 14.2 | 13.8, 13.3, 13.3 |
| Deferred commits: 320 instead of 900 | 11.2, 10.7, 11.5 | 13.4, 12.3, 14.0 |
| `Timeouts`, one TLS record for the end of a reply, no polling for leadership | 10.7, 9.9, 9.5 | 13.3, 12.9, 13.6 |

The build took 14.1, 18.5 and 14.2 s before and 13.2, 12.1 and 12.7 s after. `local start` took 5.0, 5.5 and 4.8 s before and 5.1, 5.0 and 5.6 s
after. In one run each, the coordinators' share of curl fell from 11.9 to 9.0 s.

The training's effect is indirect. When the JVM replays it, a method that only C1 compiled there gets C1 code without profiling, and goes on to
profiling and C2 only after a further 2,000 calls. That gave about the gain of `-XX:TieredStopAtLevel=1` (13.5 and 14.2) without losing C2.
The price is the creation of the caches: 54 to 63 s instead of 39 on 8 cores. [leader-failover.md](leader-failover.md) had rejected
that price for a faster election alone. On one loaded core it took 222 s, so machines with one or two cores train with
one replica, which took 162 s.

Three alternating rounds on the same cores, with one value per run:

| Check | Before | After |
| --- | --- | --- |
| `all-live`, 8 workers and 600 tasks: first pause, ms | 64, 91, 67 | 58, 63, 62 |
| The same: p50 of 150 pauses | 35, 35, 29 | 30, 27, 28 |
| The same: p99 | 51, 91, 57 | 58, 50, 45 |
| 1,000 **simulated** workers and 15,000 tasks: first pause | 205, 183, 170 | 162, 91, 204 |
| The same: p50 of 60 pauses | 52, 53, 44 | 61, 48, 54 |
| The same: completions per second, p50 of four builds | 9,400, 9,400, 8,900 | 11,400, 11,700, 8,900 |

The simulated p50 is higher in two of three rounds, by less than its own variation. Nothing was measured at 2,000 workers.

**The low thresholds were then removed again**, because failovers became less even. Each run killed the leader three times, with 1,000
simulated workers, and restarted it in between. The second and third failovers are the slow ones. Their cause was not found.

| Training | Each freeze with a failover, ms; or p50 and maximum |
| --- | --- |
| Before | 635 and 724; 509 and 725; 687 and 744; 753, 600, 755 |
| Low thresholds for C1, high ones for C2 | 605 and 1,272; 686 and 1,009; 464, 1,130, 977; 498, 389, 557 |
| The same without `Timeouts` and the other changes of its row | 532, 2,243, 1,666 |
| Low thresholds for C1 only | 525, 745, 525; 502, 1,090, 1,047 |
| Default thresholds (kept), on a quieter machine and not alternating | 530, 929, 568; 503, 553, 470 |

With the default thresholds the coordinators used 12.5 CPU seconds for libuv, in one run. The tables above have the low thresholds, and
their checks of pauses and completions were not repeated.

The options were `Tier0InvokeNotifyFreqLog=4`, `Tier3InvocationThreshold=16`, `Tier3MinInvocationThreshold=16`, `Tier3LoadFeedback=100000`,
`TieredCompileTaskTimeout=60000` and the `Tier4` thresholds times 40, for the coordinator's recording only.

What failed, one run each unless stated:

- `-XX:+AOTCompileEagerly` queues about 7,000 methods at once, and the JVM scans the whole queue to select each one. The coordinators
  used 83 CPU seconds. With all trained classes initialized after the start, it saved the workers 3 s of the build and cost them 17 s before it.
- The workers' compile thresholds times 4 or 16 cost 1 to 2 s more in the interpreter than they saved in C1. `C1MaxInlineSize=12` saved a
  third of C1's time, but [slows the freeze](freeze-latency.md). Replaying the training in workers gained nothing.
- `Tier2InvokeNotifyFreqLog=14`, which delays profiling further, and the serial collector in coordinators were within the noise.
- Refilling the queue that had just shrunk, instead of rotating, was meant to keep every queue non-empty. Two runs had 390 and 364 commits
  against 329 and 312.
- A cache for `freezeframe ninja` with replay raised the client's CPU time for curl from 3.4 to 4.4 s to between 4.7 and 5.6.

What remains:

- C1 takes 3.5 s in the workers and 2 s in the coordinators. Every JVM compiles the same methods, and JDK 25 cannot cache compiled code.
- Raft's heartbeats and the leases take about 0.13 cores, also when idle. An interval of 100 ms instead of 50 would halve that. It was not
  tried, because it either makes a stalled leader's replacement later or tolerates shorter stalls.
- Commits are not deferred at the start and the end of a build, when some queue is empty.
- The nodes use about 3 CPU seconds in the 3 s after `local start` returns, 1.1 s of them for the workers' `StopWarmUp`.
