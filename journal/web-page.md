# How the web page reaches the cluster

The coordinator serves the page, but a browser is a poor client of it. It does not trust the cluster's certificate authority,
`EventSource` cannot send a bearer token, and each replica is a different origin, so a redirect to a new leader loses the
credentials and needs another certificate exception.

| Option | Outcome |
| --- | --- |
| The browser talks to the replicas, with a login form | Not built: besides the above, it needs public assets, CORS and a second implementation of failover. |
| `ui` forwards from loopback, with a session cookie | Not built: cookies ignore the port, so any other local server would receive it. |
| `ui` forwards from loopback, with a secret in the path | Chosen. Relative URLs carry the secret, and failover is the client library's. |

The cost is that the page needs the CLI running beside the browser.

## 30,000 tasks

Fetching and parsing the full task list took the Java client 150 to 500 ms, too slow to repeat several times a second. The map
instead fetches one character per task, 30 kB, and the names once. It draws on a canvas and repaints only the cells that changed.
The table is filtered, sorted and paged on the server, in 40 to 120 ms. Each panel waits at least four times as long as its last
load took before it reloads, so open pages back off from a busy coordinator.

In headless Chromium the map and the first rows were in the document 387 to 859 ms after navigation (ten loads, a shared 32-core
VM under other load). Over 400 frames of a running 30,000-task run, the 99th percentile frame took 17 ms and the slowest 33 ms.

With the browser, `ui` and all five nodes confined to two of those busy cores, it took 898 to 2,155 ms (eleven loads), which misses
the limit of 1 s in most loads. In the six loads that were split, about half of the time passed before the last of the separate
script files had arrived, so bundling them is the next thing to try.

The page has no framework and no build step, so the Maven build needs no Node.js. Live updates are merged into the existing
elements, because replacing a row between mouse-down and mouse-up loses the click.

## Polling replaced the event stream

The first page held one `EventSource` per window. A browser allows six connections to a server across all windows, so the sixth window
left none for a command, which then took effect much later. `EventSource` also hides the server's heartbeat comments, so a stopped `ui`
looked like a frozen run.

| Option | Outcome |
| --- | --- |
| HTTP/2 or a WebSocket in `ui` | Not built: browsers require TLS for HTTP/2, and the JDK's server has neither. |
| One shared stream, through a shared worker | Not built: six different runs still need six streams, or a new multiplexing route. |
| Poll the status every 250 ms | Chosen. The stream built a status just as often. A reply that is 2 s late marks the view as out of date. |

With all replicas stopped, the warning appeared after 2.4 s, and a run selected meanwhile loaded 0.8 s after they continued. Requests
that wait for a worker take a Web Lock per kind, so together they hold at most four connections.

The cost: the stream does not wake up when a freeze begins, because building a status with every live task missing competes with the
acknowledgements on the control thread. A poll can fall into a freeze, as the stream's own 250 ms timer could. This was not measured.

A test that failed only API requests missed a window that is opened during an outage: the page's files come from the coordinator too, so
no script was there to retry. A `Refresh` header on the 503 did not reload a URL with a fragment in Chromium, so `ui` now answers with a
small page that reloads itself.

## Commands

Refusals were left to the `unhandledrejection` event. It never fired for them, because the session attached its own handler to the same
promise. Now one function creates every command's button, and owns its pending state and its outcome. Disabling a pending button is not
enough against a double click: a deletion can finish between the two clicks, and the next row moves under the pointer. The second click is
recognized by `event.detail`.

## The timeline

The profile arrives as parallel arrays and is painted whole on a canvas, with no incremental protocol. From navigation to the painted
frame, a run of 30,000 tasks took 270 to 367 ms once finished, and 235 to 786 ms while its last 3,300 tasks were being executed (ten loads
each, `measure-timeline.js`, four local workers, a shared 32-core VM at a load of 21). Bars of under two pixels were first painted as
execution, which showed a solid green run that had spent 80% of its time on inputs. They now take the color of their longest phase.
