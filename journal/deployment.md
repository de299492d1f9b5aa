# Following the deployment guide

The guide and the systemd units had only been read, never run. They were followed in two places.

## Five machines

One-core VMs: three replicas and three workers, one machine having both. The nodes ran the units' command lines as the units' users,
without systemd or cgroups. A second user went through the debug cycle with a token of their own.

Then every machine was drained, moved to a later build and restarted, while a client ran 41 workflows of 12 tasks in a row. All outputs
were right and came from first attempts. A drain took 2 to 6 s. With `retention-run-count=20` a worker held 182 to 191 MiB, and
4 to 9 MiB two minutes after all runs were deleted.

## systemd

Debian 12's systemd 252 ran as the init of a container with a user namespace and a cgroup v2 subtree, with one replica and three
copies of the worker's unit. The units needed no change. `cgroup.events` showed `frozen 1` during a pause. A run survived
`systemctl restart` and SIGKILL of a worker, each while running and while frozen, and a restart of the replica. The units started at
boot without the join token. The container was not permitted to raise `RLIMIT_NICE`, and its limit on open files was 20,000, so
`LimitNICE` and `LimitNOFILE` are untested.

There, 1,000 runs with a 400 KB plan and 1 MB of outputs each, 20 of them retained, were sampled every 100 runs:

| | Range |
| --- | --- |
| The replica's data directory | 31 to 48 MiB |
| The replica's resident memory | 340 to 392 MiB |
| A worker's data directory | 7 to 22 MiB |
| A worker's resident memory without `HeapLimiter` | 125 MiB, rising steadily to 222 |
| The same with it, in a second series | 126 MiB, rising to 161 and unchanged in the last 100 runs |

The worker's live heap was 9 MiB after the first series. The growth was garbage, which the serial collector does not collect while it
can expand the heap.

## What was wrong

| Problem | Choice |
| --- | --- |
| A drain transferred leadership once, in its request. It never finished if no other replica was ready then, and a drained replica could be reelected. | The leader checks every second. Repeating the request from the command line would end with the command's timeout. |
| Nothing showed that a replica's machine was still drained. | `nodes` says so in its detail. A new state would break clients that wait for `ready`. |
| A retired worker kept the alert on fenced workers firing for ever. | The metric counts a worker on a drained machine as draining. |
| `token create --output` named the administrator's path of the certificate. | It writes a copy beside the file. Searching beside the file when the path is missing would trust a certificate that nobody named. |
| The guide did not say how to replace the files. Creating the start-up caches takes 76 to 100 s on one core, for which a node would be down. | A release is unpacked and trained beside the old one, then renamed. The JVM accepts the caches after the rename. |
| The systemd steps left the join token where tasks could read it. | They delete it. |

Two suspicions were wrong. `systemd-tmpfiles --clean` does not delete `/tmp/.freezeframe` under running tasks, because the worker locks
it. And although `exec` reports user ID 0, tasks run with the worker's user ID.
