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

The event stream does not wake up when a freeze begins. Building a status with every live task missing, once for each open
window, would compete with the acknowledgements on the control thread.

The page has no framework and no build step, so the Maven build needs no Node.js. Live updates are merged into the existing
elements, because replacing a row between mouse-down and mouse-up loses the click.
