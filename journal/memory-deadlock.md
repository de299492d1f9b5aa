# Receivers that hold their senders' memory

## Problem

Two workers offered 4 GiB each. Two receivers of 3 GiB started at once, while their sender of 3 GiB waited for a one-second
dependency. The sender then waited for `free capacity` forever. Priorities put a sender before its receivers only if both are ready.

## Options

| Option | Verdict |
| --- | --- |
| Place the sender beyond the worker's memory | Rejected: the reservation exists to prevent an out-of-memory kill. |
| Always start receivers that reserve memory after their senders | Rejected: channels impose no start order, and a receiver that works while a late sender is pending would be delayed on a cluster with ample memory. |
| Detect the deadlock, restart receivers, and start senders first for the rest of that run | Chosen. The workflow above finishes in 3 to 5 s with one restart. |

The restart is an ordinary command, so the log has no new record and `history` explains it. It costs one epoch for each receiver.
Without the deferral that follows, queued receivers could take the freed memory before the sender does.

A cycle of channels cannot be helped that way, since its tasks would evict each other forever. It is refused at submission where that
is certain. Otherwise it waits and names the cause, because failing it would let a worker's outage fail a run.

## What the simulator found

Random memory reservations on two workers, 8,000 seeds:

- The first failures came from the progress check, which finishes one run while others stay paused and keep their memory. With
  `--memory` it resumes all runs first. The seeds without that option are unchanged.
- Two seeds then hung on a case that the design had missed. A receiver of a *failed* sender waits until the run ends, and the run cannot
  end while an independent task needs that memory. Such receivers are now restarted too.

After that, 20,000 seeds passed with 964 restarts.
