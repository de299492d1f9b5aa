# Sharing a cluster

## Problem

Each run had an equal share, so a user with ten runs got ten. Nothing could yield to an urgent build. A trivial build waited 39 s behind a nightly, because a share is only enforced when a slot becomes free.

## Options

| Question | Rejected | Chosen |
| --- | --- | --- |
| What does a priority mean? | A weight: nobody can predict what a weight of 4 gives among 600 runs. | Three strict classes. A quota bounds what `high` can take. |
| How does a short build get a slot? | Killing a task loses its work. Freezing one would hide the loan from its timeouts, but needs a stop of single attempts that the run's clock, its cut and its outside peers all accept. Reserved slots are idle most of the time. | Starting beyond the slots, by a quarter. It needs no record and no worker code. The price is that the lender's tasks slow down by up to 25%, or by half on a one-slot worker, while their timeouts go on. |
| What does a storage quota do? | Deleting the user's oldest runs: a lowered quota would destroy results. | It refuses submissions. |
| What counts toward a quota of slots? | Attempts: a receiver would keep its own sender from starting. | Reserved CPUs, which waiting receivers and paused runs give back. |

An exhausted quota is not a full pool for the run's clock, since it can end without a timeout.

## Figures

**Simulated** workers, from one run of `benchmarks/run farm`: 2,000 workers, three replicas and the client on eight cores of a machine with a load of 150. The peak had 201 runs and 632,281 tasks.

| Milliseconds | p50 | Maximum |
| --- | --- | --- |
| A build of 21 tasks on the idle cluster | 111 | 165 |
| The same beside endless tasks in every slot, where it would never have started | 277 | 331 |
| A small run's pause or resume, idle | 29 | 92 |
| The same at the peak | 162 | 959 |

The peak had 5,153 completions per second. Under that load the last two figures show neither a gain nor a cost, and both miss their targets. The run was cut off before the restart of all replicas had been timed.

The loan's delay of 200 ms was most of the difference between the first two rows. It now counts from when any run last got a slot, which only the simulator has tested.

## What failed

Random quotas in the simulator (`--sharing --contention all`, seed 127) exposed a deadlock that needs no quota. A free worker chose a task for its local inputs, that task's cycle lacked a pool slot, and the
first task of the queue, which the slot's holder waited for, was never tried.

A review then found these, each with a test in `SharingTest` unless stated:

- A task started only if all of it fitted into the quota, and nothing claimed the quota, so one run's small tasks starved another's task of four CPUs for as long as they lasted.
  A task now starts while any of the quota is left. That also replaced the special case of a task that exceeds the whole quota.
- Claims were served before the turns, so a `low` run with large tasks kept nine of twelve slots idle while a `normal` run waited. A claim now yields to a higher priority that could use the worker.
- Each borrower searched all workers five times a second once every loan was taken. Borrowers with equal requirements now share a failed search. This was found by reading, and not timed.
- The client of open runs dropped the priority (`OpenRunRoutesTest`).

On 32 idle cores with 5,000 **simulated** workers, the short build took 38 ms at the median and at most 216 ms on the idle cluster, and 38 and 240 ms beside endless tasks in every slot (20 builds each).
