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
