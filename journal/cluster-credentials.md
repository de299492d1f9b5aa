# Keeping credentials from tasks and from new workers

## Tasks of a local cluster

A sandbox hid only its own worker's directory. On a local cluster the admin token, the join token and the signing key lie beside
it, and any task could read them.

| Option | Outcome |
| --- | --- |
| Hide the whole `--directory` | One mount. But the user may have chosen a directory that tasks need, such as `/tmp` or a home directory. |
| Hide each node directory and token file | Correct, but one mount per node in every sandbox: over 200 on a cluster of 200 workers. The cost was not measured. |
| Decide for each sandbox: the whole directory if it holds only the cluster's files, otherwise each of them | Chosen. It costs one directory listing per task. |

Without namespaces nothing can be hidden, and the worker logs that.

## The ID of a live worker

Joining was stateless, so any replica signed any ID, and two machines with one host name got certificates for the same worker.
Checking the replica's own state is not enough, because a replica that has just started knows no worker. It asks the leader, which
confirms its quorum first. The price is that a first join waits for a leader.

A certificate that was issued while the ID was free remains valid. Closing that gap needs each worker's public key in the
replicated state, and a command that releases an ID. Neither is built.
