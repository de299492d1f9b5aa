# Merged backtraces

## Problem

A model tester needed 1.3 to 2.6 s for the stacks of each task, so nobody could find the one hung task among thousands. The target was 2,000 live tasks in 5 s.

## Options

| Option | Result |
| --- | --- |
| The client calls `backtrace` for each task | Not built. It cannot pace each worker, and every front end would repeat the merge. |
| The leader calls each worker, and merges the replies as they arrive | Chosen. It holds one entry for each distinct stack and task. |
| Workers merge, or keep one gdb for many processes | Not built, because the way in which processes are stopped and handed to gdb was being replaced. |

The reply is a flat list of stacks, and the text is the tree. A recursive document would have needed recursive schemas in the OpenAPI description.

## Measurement

On 8 vCPUs, with 4 workers of 2 slots, while the machine's other 24 had a load of 80 to 95:

| | Seconds |
| --- | --- |
| gdb alone on `sleep`, CPU time, three runs | 0.29 to 0.34 |
| 1 task; 10 tasks, with the start of the CLI, three runs each | 0.68 to 0.82; 1.07 to 1.16 |
| 2,000 tasks, one run | 114 |
| The limit with one gdb for each process: 2,000 x 0.31 / 8 | 78 |

So the target is missed by 23 times on 8 CPUs, and the start of gdb stands in the way. By extrapolation, which was not measured, it needs about 200 CPUs for tasks of one process.
A farm has one live task for each CPU, so there the time should be that of one task's processes. For one machine, the next step is one gdb or `eu-stack` for each worker and
program, which loads the symbols once.

## eu-stack and fingerprints

The same 2,000 tasks on the same 8 vCPUs, with a load of 50 to 100 on the others. The variants were not alternated, since they differ by factors of eight and more.

| Variant | Seconds |
| --- | --- |
| One gdb for each process | 114 |
| One `eu-stack` for each process | 12.1 to 16.1, seven runs |
| `eu-stack` once for each fingerprint and worker (chosen) | 1.29 to 1.63, three runs |

`eu-stack` takes 15 ms by itself, of which 10 go to symbols and to loading the debuginfod client. With the join of the sandbox it took 19 ms, and the worker 34 ms more.
No tool that starts once for each process fits into the 20 ms that the target leaves.

A fingerprint hashes every word of the stack that points into code, as a build ID and an offset. Stale return addresses can only make equal stacks look different, which costs
a run of the tool. It needs neither a handover nor a new process, so most tasks get no SIGSTOP either. It is limited to one thread on the initial stack, because only there does
the mapping bound the frames. The measured tasks are its best case: a compiler that computes has a stack of its own, and only its shell and driver are shared.

Not built: unwinding in the worker through libdw, whose crash on a damaged file would take every task with it; and one gdb for each worker, which cannot follow the tasks' mount namespaces without a sysroot for each.

`jstack` needs a JVM that executes, so Java frames come from `jhsdb`, which reads a stopped one.

## The worker's own share

The 34 ms that the worker added were never profiled, and were taken for the handover. A CPU profile showed 92% of them in the search for processes that a finished command has left behind,
which visits every process of the machine. `eu-stack` starts none, so that search is now skipped for it. With 2,000 different stacks on the same 8 vCPUs, at a load of 200, not alternated:

| | Seconds | Workers' CPU seconds |
| --- | --- | --- |
| With the search | 10.3, 11.2, 10.3 | 40 to 45 |
| Without | 4.3, 3.7, 3.9 | 8 to 10 |

## A wrong guess

Stacks merge by function names and not by program, so that 2,000 different test programs that hang in one library call form one branch. In the measurement
the odd task, a `tail -f` among 1,999 `sleep`, then vanished: both programs are stripped and wait in `nanosleep`. A frame without a symbol is now named after its program.

## Under load

`benchmarks/front_ends.py stacks` took 2.61 to 2.86 s for 2,000 different stacks at a load of about 100. Later, at a load of 130 to 145 and with another benchmark on the same 8 vCPUs, its median was 3.80 s, and the slowest of five missed the target with 6.15 s.
