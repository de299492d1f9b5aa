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

## A wrong guess

Stacks merge by function names and not by program, so that 2,000 different test programs that hang in one library call form one branch. In the measurement
the odd task, a `tail -f` among 1,999 `sleep`, then vanished: both programs are stripped and wait in `nanosleep`. A frame without a symbol is now named after its program.
