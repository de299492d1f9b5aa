# A partial freeze expired a timeout two channels behind a frozen task

Found by a model tester. In source -> relay -> collector, the worker of the last two missed a pause for 6 s. The collector's
`receive(3)` timed out, and the run succeeded with 6 of 30 rows.

**Cause.** A worker told receivers only that its own attempt was frozen, and not that the attempt had a frozen sender.

**Fix.** `FreezeNotices` relays the notice, with the distance in channels to the frozen task. A relay withdraws its notice as soon as no
sender is nearer than that, and relays none for 200 ms, so a cycle does not keep it alive after the resume.

**Rejected.** A relayed flag without a distance never ends on a cycle. Flooding the paused epoch needs no withdrawal, but misses a
source whose worker learns of the resume late.

**Not covered.** A sender that has no worker yet, because a frozen task holds up its inputs, has nobody to send a notice. See
[coordinator-outage-expires-receive-timeout](coordinator-outage-expires-receive-timeout.md).

**Test.** `HeldCallTest#frozenTimePassesThroughARelay`.
