# Messages and artifacts across a restart

## Problem

"Exactly once" has no obvious meaning when a sender starts over. Tasks are not deterministic, and a
restart usually changes the command on purpose.

## Options

| Option | Fails when |
| --- | --- |
| Skip the first N messages of the new attempt | It sends different messages. The receiver gets a mixture of two histories. |
| Deliver both attempts' messages, labelled | Every receiver has to undo by hand. A report counts a test twice. |
| Restore the process from a checkpoint | The point of the restart is to run a different command. |
| Undo every consumer too | It costs rerun time, but never an answer. Chosen. |

## Choice

One record supersedes the task and, transitively, everything that consumed its artifacts or messages.
Senders are not rerun: their logs are replayed to the new attempt.

A live receiver is spared if the current complete cut shows that it consumed nothing. Replicas do
not have the cut, so the leader copies the relevant pairs into the record with the epoch they came
from, and applying the record ignores them unless the run is still frozen in that epoch. A new
leader that has not heard the acknowledgements yet spares nobody, which is slower and still right.

## Who has to confirm a restart

The original design had every worker that holds anything for the run report a purge epoch. At 2,000
workers, one unrelated worker that is cut off would then hold every restart for the 15 s that fencing
takes.

That is not needed. Blobs are fetched by digest, on behalf of an attempt, from the specification of
that attempt. Every attempt that was given an old digest is itself superseded, so it does not matter
who still serves the bytes. Downloads pass through the leader, which checks the attempt again at the
end. A spared receiver is frozen, and its worker gets the new channel source before any resume.

So a restart waits for exactly the superseded attempts that may have processes. Each stays in its
worker's desired state as `REAP` until the worker reports it gone or is fenced. That is ordinary
replicated state, so a new leader finishes the restart without knowing that one was in progress.

## Order-only dependencies

A task that only `needs` another reads none of its files, and could be spared. It is superseded
anyway: `needs` exists for effects outside the sandbox, which is exactly what Freezeframe cannot see.
