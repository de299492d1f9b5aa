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

# Pools and polling receivers

A receiver kept its slot in a pool of depth 1, so its sender in that pool never started. A receiver that polls with a timeout did the
same with CPU slots, because it never counts as blocked.

| Option | Verdict |
| --- | --- |
| Give the pool slot back in `receive`, as with CPUs | Rejected: a pool of depth 1 is used as a lock, and every receiver would start and then wake at once. |
| Restart receivers, as for memory | Kept for what prevention cannot see, such as a sender that is restarted. |
| Start a receiver after its senders if both are in pools with more tasks than slots | Chosen: no restart, and the depth holds. |
| Exceed the depth | Only for tasks that wait for each other, where nothing else can work. |
| Count the time between two empty receives as waiting | Rejected: a task that computes and polls for a cancellation would give back its CPUs, without bound. Pollers give them back only while a task upstream of them has no worker. |

Memory and pools share one fixed point. With one for each, a receiver that holds a pool slot and waits for a task that lacks memory
looks independent to both.

**A backlog looked like a deadlock.** In F3 at full size, about 10,000 tasks became ready at once after eight machines had been fenced. The scheduler
proposes 512 assignments at a time, so senders of polling receivers were still queued at the next check, although most slots were free. From then on the run
deferred every receiver until its senders had started, and 4,075 waited for senders that start only at the end. The simulator's runs were too small to have a
backlog. Polling receivers now count only if the queued task has no free worker. After a real shortage, receivers are still deferred in this way.

# Large tasks among small ones

A task with `cpus: 4` never started while another run's one-CPU tasks took each slot as it became free.

| Option | Verdict |
| --- | --- |
| Start it beyond the slots after a while | Rejected: it breaks the reservation, and is impossible for memory. |
| Drain a worker until the task fits | Deadlocks if a task there waits for a small task, and idles the worker behind a paused or endless one. |
| Drain with a timeout, and retry after a backoff | Rejected: behind an endless task the only worker would idle half of the time, in ever longer periods. |
| Drain while attempts there keep ending, and retry once one of the survivors has ended | Chosen. |

Two things went wrong on the way. A claim counts toward the run's share, so another run with the same requirements would always have been served
before the claimant; claimed workers are now offered to their claimants first. And a queue that had claimed one worker searched only the
workers that had just gained capacity for its second claim, which it then made late and with a longer timeout: 87 small tasks finished in a minute
that has room for 240 (simulated).

**Claimants took turns.** One simulator seed in 5,500 made no progress for two minutes. Waiting receivers held memory on both workers, and about ten
queues of large tasks claimed each worker one after the other, for 10 s each, while the small sender that the receivers waited for would have fitted.
The first guess, that the timeouts had grown to 160 s, was wrong: limiting them to 10 s changed nothing. An expiry now applies to every claimant that would wait for the same attempts.
That alone changed nothing either, because a claimant listed those attempts while it still had no claim, and so watched an empty list. With both fixes the seed's last task ends at 55 s.

**A restarted run went last.** With more runs than slots, all waiting runs use no CPU, and they were served in the order in which they had become unfinished.
A failed run that was restarted therefore waited behind 27 later ones (one seed in 1,500). The oldest run now wins a tie.
