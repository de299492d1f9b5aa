# The snapshot algorithm

## Problem

A freeze needs a consistent cut of up to 30,000 tasks within a second, while some channels hold
50,000 messages. The cut must also be a halt: an engineer looks at stopped processes, not at a copy.

## Options

These were compared on paper. Only the last was built.

| Option | Cost of one cut | Why not |
| --- | --- | --- |
| Chandy-Lamport markers in each channel | The longest queue has to drain, once per hop | A receiver that takes 100 µs per message needs 5 s for 50,000. A compiler has no channel, so no marker reaches it. |
| Markers that overtake the queue, which is then copied | Proportional to the queued bytes | The copy is on the critical path, and nobody may ever read it. |
| A marker outside the channels, and counters | One broadcast and one acknowledgement per worker | Chosen. |

## Choice

The leader commits an epoch and broadcasts it. Each worker stops delivering, stops the processes,
and records how many messages each task has sent and received per channel. What is in flight is the
range between the two counters, and it is already in the sender's log.

The cut is consistent because of two local rules. A message is delivered only after the sender's
worker has counted it, and a worker counts nothing more for a task once it has acknowledged. So
`received <= sent` on every channel, whatever the order in which workers hear of the pause.

## Decisions inside it

**Counters stay on the workers.** The first sketch put them in the acknowledgements, which makes the
leader parse data in proportion to all channels on the critical path, for an inspection that usually
looks at one task. An acknowledgement now carries only which senders the task has consumed from,
which is all that a restart needs.

**A superseded attempt that is not yet reaped is missing.** It is tempting to count only current
attempts, so that restarting a task on a cut-off worker completes the freeze. But that worker's
lease may still hold and its process may still be running, so `frozen` would be false. The run stays
partially frozen until the attempt is reaped or its worker is fenced.

**A result counts only in the epoch that reports it.** If the leader kept results that arrive during
a pause and committed them at the resume, an `after` breakpoint set during that pause would miss a
task that the engineer saw as unfinished. Workers report again in each running epoch, after checking
the breakpoints again. The cost is one repeated frame per result that a pause interrupts.

**Records are validated when they are applied, not when they are proposed.** The leader then keeps
no speculative copy of the state, and any number of records can be in flight. A start or completion
that loses the race with a pause is refused by every replica alike.
