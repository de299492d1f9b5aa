# Which epoch has the engineer seen

## Problem

A window must show another window's command at once, and must also send the epoch that its engineer last saw. If printing a notice
counted as seeing it, a half-typed `continue` would succeed a moment after a colleague's restart, and the stale-epoch check would
protect nobody.

## Choice

At the prompt, the seen epoch is fixed when the prompt appears. The session's own commands advance it, and so does a breakpoint hit or
the end of a step that directly follows it. The first command after someone else's is therefore refused once. An editor has no
prompt and redraws on each event, so there the epoch of the last `stopped` or `continued` event counts.

Both front ends take statuses only from the event stream. A reply and an event can arrive in either order, and using both could show
`partially_frozen` after `frozen`.

Every freeze is partial at first. Reporting that at once would give two stops for each pause, so a partial freeze is reported only after
a second. Disconnecting does not resume, as other adapters do, because a resume would commit a held failure.

## Start-up

Attaching reads only the status, and task lists are paged, so start-up is mostly the JVM's. With 30,000 tasks and a load average of 29
to 53 on 32 cores, the prompt appeared after 1.2 to 1.7 s while `status` took 0.8 s. The class-loading log showed 0.4 s in JLine, so the
client now initializes beside it. The adapter listed threads after 1.0 to 1.2 s and the frame after 1.5 to 1.9 s; it parses the workflow file
in the background, and only the frame's line waits for that. The gain of the first change was not measured at equal load. The target of 1 s
is not shown.
