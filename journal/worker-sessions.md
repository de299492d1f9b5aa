# Sessions between the leader and a worker

## Problem

Frames are lost with connections, repeated by retries and reordered by relays, and either end can be
replaced at any time. Repairing each kind of frame separately gives each its own bugs.

## Choice

There is one repair. Frames are numbered within a session, any gap ends the session, and a new
session begins with everything that should hold and everything that does hold. That is cheap because
an assignment is only an attempt ID and a name. The command and the inputs, 2 MB for a link with
17,000 of them, are fetched by RPC on another connection, where a pause cannot queue behind them.

## Wrong first versions

These were found by reasoning, before any code ran.

- **The worker chose the session ID.** Incarnations are random numbers, because a counter on a
  restored disk repeats. So the leader cannot order two hellos, and a delayed one from a dead
  incarnation would displace the live one and rerun tasks that are still executing. Now the leader
  offers the ID, and only a process that is alive after the offer can answer it.
- **A known worker skipped the commit when it reconnected.** A fence that was proposed but not yet
  applied would then take effect after a new lease had been granted. Every hello now commits a
  record, which the log orders after the fence.
- **A new incarnation vouched for its predecessor from anywhere.** It can only kill processes on its
  own machine. One with another machine ID now waits until the predecessor is fenced.
- **A leader that heard no worker fenced them all.** That turns a stalled or cut-off leader into the
  loss of all running work. It now restarts the countdowns while it hears nobody.

Lease grants share the session's sequence. A worker that holds a lease has therefore applied every
earlier frame, and no separate rule is needed to make it reconcile before it thaws.
