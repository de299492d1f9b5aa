# Safe points

## Problem

Most tasks are compilers that know nothing about Freezeframe, and they must freeze at once. A few
publish variables that have to agree with their message counters: in a bank, a task stopped between
`balance -= amount` and `send` shows money that is nowhere.

## Options

| Option | Compilers | Variables |
| --- | --- | --- |
| Always stop where the signal lands | Freeze at once | Can be off by the operation in progress |
| Always wait for an API call | Never freeze | Exact |
| Each connection chooses | Freeze at once | Exact where asked for |

A fourth option, one API call that sends and sets a variable atomically, fixes the bank but not a
task whose invariant spans two sends.

## Choice

Each connection chooses, and preemptive is the default. A task affects other tasks only through its
worker, so any stop that the kernel confirms is safe for the cut. For a cooperative task the worker
withholds the answer to its next `receive` or `safepoint` and stops it there. No timer gives up on
it: until it gets there, the report names it as missing.

## Cases that the simple rule missed

- **A task that has not connected yet** counts as preemptive. It cannot turn cooperative behind the
  worker's back, because the answer to `connect` is withheld too.
- **A lapsed lease stops a cooperative task wherever it is**, since the worker may not wait. If a
  pause then arrives, that task would stay missing for ever. `FreezeControl` thaws it behind the
  closed gate once the lease is back, and stops it again at its safepoint.
- **A restart begins a new paused epoch.** Running the whole sequence again would thaw every frozen
  task for an instant to look for its safepoint. The worker remembers that a task is at one until
  the gate next opens, and only confirms the stop again.
