# How a client notices that the leader is gone

A freeze must finish within 1 to 3 s when the leader dies during it. A killed leader closes its connections, so that case is
easy. A stopped or cut-off one stays silent, and so does a healthy one that is waiting for a freeze, for a restart (60 s by
default) or for the end of a run.

| Option | Outcome |
| --- | --- |
| A read timeout | Not built: it must exceed the request's own timeout, so it is slowest for the longest requests. It remains as the last resort. |
| Hedge the request itself to the other replicas | Not built: they redirect until the election ends, so the hedge has to poll, and it cannot be used for uploads or `exec`. |
| Heartbeat bytes within the reply | Not built: they fix the status at 200 before a 409 is known. |
| Ask the other replicas to answer as soon as they lead | Chosen. |

After 200 ms without a reply, the client holds a long poll (`/v1/leadership`) on each other replica. The one that wins the
election answers, and the client aborts its waiting requests and repeats them on the probe's connection, whose TLS handshake
is already done. A healthy cluster sees one request per follower every 10 s from each waiting client.

Time from a pause request until the client held `frozen`, with the signal sent to the leader just before the request. Local
cluster, two workers, eight tasks, a shared 32-core VM at a load average of about 120:

| Leader | Three runs, ms |
| --- | --- |
| SIGKILL | 624, 607, 700 |
| SIGSTOP | 1,239, 704, 1,032 |

## Power loss

If the same replica is elected again after a power loss, no other one answers, and a request once waited 75 s. TCP keepalive probes
are therefore sent every second, and a rebooted machine resets the first. Fifty may go unanswered, so that an outage of the client's
network does not end an `exec` session. One trial each on separate VMs with 30 workers, timed from the request for the fault:

| Fault | Pause and resume in progress | Waiting request of a client that knows only the leader |
| --- | --- | --- |
| The leader is cut off for 4 s | done after 756 ms | redirected 1 s after the partition ended |
| The leader loses power | done after 872 ms | failed after 0.4 s |
| All replicas lose power, and are started 1 s later | done after 4,293 ms, 145 ms after the election | failed after 0.6 s |

Another replica won the last election, so only the last column shows the keepalive by itself.

## Mistakes

- A leader that was deposed during a command first answered 307, like any follower. But the command may still commit, and an
  ordinary HTTP library follows a 307 by itself, so a restart without a `command_id` could run twice. It now answers 503
  `leadership_lost`, and 307 always means that nothing happened.
- After an error reply to a POST whose body had not been read, the next request of `java.net.http` on that connection failed.
  The multi-process tests found it. The server now consumes the body or announces that it closes the connection.

## The HTTP library

The client uses Apache HttpCore's blocking codec on its own sockets. `exec` needs both directions at once over HTTP/1.1, and
aborting a request must be as simple as closing a socket. `java.net.http` and `HttpsURLConnection` were not timed.
