# The nodes' cost per task

## Problem

A task that runs `echo` cost the nodes about 16 ms of CPU time on one machine, eight times as much as a bare `sh`.

## One workspace

Workflow tasks created and deleted their own directories, while Ninja edges borrowed theirs from `ScratchDirectories`. `Workspace` now
owns the directories, the sandbox and the recorder of both. Its two subclasses only decide how inputs become files and how files become
outputs.

Running workflow tasks on the overlay of Ninja edges would remove that difference too, and was rejected. A worker without overlays
could run nothing, every task would pay for a mount, and `rename` of an input directory would fail with `EXDEV`.

## Queues for workflows

A commit costs the three coordinators about as much as a trivial task costs its worker, and each task had two. Workflows now use the
[queues of Ninja builds](ninja-latency.md), which share commits. The limit is a mean of 25 ms instead of a second, because a
workflow's durations vary more, and a task that is queued behind a long one waits for it.

The two changes together took a trivial task from 16 to 11 ms. They were not measured separately.

A queued attempt cannot move to another worker. With one mean for the whole run, a trivial task could therefore wait for hours behind a
long one. `ShortTasks` keeps a mean for each group of names, and queues nothing while a task of another group is assigned. Starting a
waiting attempt after a timeout was rejected: when a phase of short tasks is followed by one of long tasks, every worker would exceed its
slots. A task that is much longer than the rest of its own group still delays those behind it.

## Smaller changes

`benchmarks/overhead tasks 5000`, third round, on eight cores of a VM that ran nothing else. Each change was applied alone, and the
variants alternated three times. The host's speed drifted by 40%, so the figures are multiples of the bare `sh` that followed each round.

| Variant | Workers | Coordinators | Kept |
| --- | --- | --- | --- |
| Before | 5.9, 5.9, 5.0 | 1.6, 1.5, 1.2 | |
| The parents of outputs stay in the reused tree | 5.3, 4.8, 5.1 | 1.8, 1.5, 1.7 | Yes |
| Eight queued attempts per slot instead of two, with `ShortTasks` | 5.1, 5.1, 4.9 | 1.0, 1.0, 1.2 | Yes |
| Cancelling a stream's stall check, and no eager exception in a save | 5.9, 6.1, 6.2 | 1.9, 1.7, 1.8 | No |

The third run of the first change was disturbed by the host. The profile had promised 2% for the last one. All of them together, the
dropped one included, took the sum from 7.5 to 5.2 in the one run that reached that variant before its timeout.

Queued attempts take part in a freeze. Eleven pauses during 30,000 trivial tasks had medians of 30, 19 and 14 ms before, and 13 ms in that
one run with the longer queues.

## What remains

The workers' profile is flat. About a quarter is the sandbox, and a tenth each the control thread and the data connections. Binding the
task's socket and the two fsyncs take 4% each. Sleeping and waking threads, which overlaps all of these, takes about a sixth. Not built:

- Specifications inside assignments, which would save one call to the leader per task.
- A listening socket that stays with its tree. A connection of the previous attempt could still be in its backlog.
- Sandboxes that are reused.
