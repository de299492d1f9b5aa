# From submitting 30,000 tasks to the first start

## Problem

On a new cluster of 2,000 workers the first task of nightly started after 3.4 s, and 3 s are required. Profiles showed no single
cause. Nearly all of the code runs once per task, in a JVM that has not compiled it yet.

## The client

Seconds for the whole of `freezeframe validate` on nightly's graph, 7 MB, with the compiler options of `submit`. Each is the median
of three, on an idle machine with 32 AMD EPYC vCPUs, or on two of them.

| Variant | JSON | YAML | JSON, 2 cores | YAML, 2 cores |
| --- | --- | --- | --- | --- |
| Before | 1.34 | 2.33 | 2.59 | 4.23 |
| Parsing, linking and verifying on up to eight threads | 1.29 | 2.11 | 2.54 | 3.82 |
| That, and no profiling for the optimizing compiler (kept) | 1.03 | 1.30 | 1.61 | 2.20 |
| That, and a directives file that limits that compiler to cryptography | 0.95 | 1.34 | 1.26 | 2.01 |
| Threads, without the optimizing compiler | 0.88 | 1.20 | 1.15 | 1.96 |
| That, and huge pages | 0.81 | 1.16 | 0.93 | 1.38 |

Threads alone gained almost nothing, probably because they all update the same profile counters. The optimizing compiler stays on,
since uploading large sources needs its intrinsics. Huge pages are kept, and so is the parallel collector: the one collection took
47 to 139 ms instead of 304 to 327, on a busy machine.

The YAML scanner was 60% of the time. Instead of a second YAML grammar, the library parses chunks of the `tasks` mapping in
parallel, and a sentinel task proves each boundary. Anything unusual falls back to the sequential parser, which also reports every
error. That includes an alias to an anchor in a distant task, whereas anchors above `tasks:` work in every chunk.

## The coordinator

Observed on a busy machine, and not timed by themselves:

- Decrypting the first plans took 350 ms of CPU time, because AES-GCM is slow until it is compiled. With gzip, compressing and
  transferring a plan take 50 to 80 ms together.
- Each chunk of 256 KiB waited for the commit of the previous one. With three in flight, staging took 194 to 472 ms. With eight,
  and serialization on its own thread, it took 153 to 248 ms. Six are in flight now, since a pause waits behind them.
- The start-up caches are trained with a submission of 8,000 tasks. The wait for the first reply went from 1.7 to 1.5 s in one run
  each, which proves nothing.

`submit` also ended 300 ms after its reply. A slow request starts leader probes, which were virtual threads, and the JVM waits that
long at exit for their poller thread. They are platform threads now, and the gap is under 10 ms.

## Result

Seconds on the idle machine, with three coordinators and eight real workers, one new cluster per cell:

| Submission | Before | After |
| --- | --- | --- |
| `freezeframe submit` of YAML: first, second, third | 4.39, 2.99, 3.10 | 2.46, 1.59, 1.47 |
| `benchmarks/run submit --submissions 3`: median, maximum | 1.62, 2.95 | 1.00, 1.99 |

The goal of 1 s is missed. One warm submission of 1.76 s on the busy machine consisted of these parts, in milliseconds:

| Part | Time |
| --- | --- |
| Starting the JVM, parsing, linking and verifying | 1,051 |
| Uploading one source | 49 |
| Building, serializing, compressing and sending the plan | 199 |
| Parsing, verifying and prioritizing it on the leader | 185 |
| Staging through Raft | 186 |
| Creating the run and its ready queue | 42 |
| First scheduling pass, specification, inputs and launch | 50 |

Not tried: staging tasks while the file is still being parsed, which needs priorities to follow in a record of their own.

## What stands in the way of 2 s at full size

The first submission took 3.4 s there. Milliseconds for the benchmark's first submission to a new local cluster with start-up caches, on eight cores at a load of 50 on 32, in two runs:

| Step | First | Second |
| --- | --- | --- |
| Parsing the JSON; reading the tasks | 160; 174 | 153; 164 |
| Linking; verifying | 310; 126 | 288; 129 |
| Scanning and uploading the source | 133 | 137 |
| Building the plan; serializing and compressing it | 49; 116 | 42; 115 |
| Leader: parsing; verifying and prioritizing | 86; 247 | 100; 259 |
| Fingerprint and chunks | 70 | 74 |
| Staging; creating the run; the reply | 295; 77; 104 | 277; 81; 117 |
| Total | 1,947 | 1,936 |

No step has more than a sixth, and each waits for the whole result of the one before. Overlapping the upload with building the plan would gain 5%, and was left out.
Only a pipeline from the parser to the log removes 40%. On 496 machines the client had read the file after 1.8 s, the run was accepted after 3.7 s, and the first task started after 3.8 s. So the same steps take twice as long there, and the workers add 0.1 s.
