# Runs that grow by single tasks

## Problem

A Bazel client sends its actions one at a time, and a speculative duplicate is one more task. The only way to add a task was to
rebuild the graph, its progress counters and the schedule, on the control thread of every replica.

CPU time of one added task in the state machine, without a leader's listeners. Three alternating runs, at a load average of 50 on 32 cores:

| Tasks in the run | Rebuild | Append, with the record's checks |
| --- | --- | --- |
| 1,000 | 405, 413, 438 µs | 7.1, 6.2, 5.4 µs |
| 30,000 | 12,112, 10,775, 9,103 µs | 5.0, 4.8, 3.9 µs |
| 500,000 | 179,262, 188,287, 186,332 µs | 2.7, 2.5, 2.0 µs |

The appends get faster only because the sizes ran in that order in one JVM.

## The graph

Other threads read immutable views while the control thread appends. Only the last option was built.

| Option | Why not |
| --- | --- |
| Copy-on-write chunks, as for task states | The dependents of a common root are one list of 800,000, which each append would copy. |
| Linked edges in flat arrays | An older version can count a task's dependents only by traversing them. Specifications are built from views up to 100 ms old. |
| One append-only store, in which a version is a task count | Chosen. Reverse edges are ascending arrays, so a version finds its part by binary search, without a lock. |

Edits of existing tasks (dyndep files, write conflicts, added inputs) still copy the graph. Only Ninja builds make many.

## The records

- **One task per record.** Concurrent clients cannot know their indexes in advance, so a batch would need a second way to name dependencies. The log batches records anyway.
- **The name is the idempotency key**, so nothing more is stored per append than a fingerprint. Comparing the plans would be wrong after a restart has added an input.
- **An upload is stored in the state of the first task that names it.** In the header, where other uploads are, each append would copy the list.
  Garbage collection therefore reads the views of the runs that have been open.
- **The idle timeout cancels.** Closing would report the half of a build whose client has crashed as a success.

## What the simulator found

- The leader halted when a task was appended to a run with channels. Two objects cached the graph's components, and only one was told. The cache now checks its own length.
- A step of the wall clock rewrites every running header, which counted as activity, so an abandoned run never expired.

## What still grows with the run

The repair pass, garbage collection and the cache indexer scan whole runs, off the control thread. Doubling an array or the table of names takes time in proportion to the run, once per doubling.
