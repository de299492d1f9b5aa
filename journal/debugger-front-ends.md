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
in the background, and only the frame's line waits for that. The gain of the first change was not measured at equal load.

A second pass used 30,000 tasks too. The load average varied between 20 and 160, so only the alternating runs isolate one change.

| Change | Measured | Kept |
| --- | --- | --- |
| Train JLine on a pseudo-terminal, skip its grapheme probe, connect meanwhile. The scripted training had left 974 classes out of the cache. | Prompt minus `status`: 0.8 s before, 0.3 s after, all three together | Yes |
| Explain waits only for the tasks on the page, and skip states that a frozen run has no task in | `dap` threads minus `status`: 0.6 s before, 0.2 s after, at half the load | Yes |
| Six compiler threads instead of two | Reading and serializing the workflow, median of ten alternating runs: 1.9 s against 2.3 s | Yes |
| Read, link and build tasks in parallel streams | Median of five alternating runs: 2.4 s against 2.3 s | No |
| Transparent huge pages in the client | Median of five alternating runs: 2.8 s against 1.8 s | No |
| No optimizing compiler | Half the CPU time and no clear gain in wall time. Large uploads need its intrinsics. | No |

The parallel streams were the obvious guess, because the per-task steps take as long as the YAML parser. That more compiler threads
helped instead suggests that the code is slow because it is not compiled yet.

A third pass stopped the first frame from waiting for the workflow file. The adapter returns the frame without its line, and sends
`invalidated` once the file is parsed. An editor that does not announce support for that event still waits. This was not tried in
VS Code itself. The times run from the start of the process to the first variables, for a paused run of 30,000 tasks on one coordinator
and two workers, in nine alternating runs at a load average of 21 to 24 on 32 cores.

| Adapter | Median | Range |
| --- | --- | --- |
| Waits for the 4.6 MB workflow file | 1,063 ms | 1,011 to 1,271 ms |
| Does not wait | 653 ms | 536 to 1,201 ms |
| Has no workflow file | 649 ms | 552 to 740 ms |

## A Ctrl-C right after Enter

On a pseudo-terminal, Ctrl-C was sent 0 to 25 ms after the Enter of a session's first `continue`, once for each of ten delays. It was lost at 0, 0.5, 1 and 3 ms. In the first three the terminal was still in raw mode,
so it stayed a byte in the line editor's input. At 3 ms the signal preceded the command's thread. Peeking at that input was rejected, because a pending read could take the first byte of `shell` or `gdb`. It is a known issue.
