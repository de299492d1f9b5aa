# A freeze during which the leader fails

At 2,000 workers, a freeze with the leader killed took 1.1 to 1.7 s, against a goal of 1 s.

## Where the time went

One failover with 2,000 simulated workers and 30,000 tasks, on a 32-core VM at a load average of 42 to 50, with a profiler attached:

| Part | ms |
| --- | --- |
| Until the followers see the killed leader's connections close | about 180 |
| Election, first commit and loading the classes for both | 85 |
| New sessions with 2,000 workers, their acknowledgements and the commit of `frozen` | 510 |
| The reply reaches the client | about 55 |

The client's retry is not on the critical path: its pause was committed 40 ms after the new leader started.

## Unchanged channel sources

Two thirds of the control thread's samples built and serialized first frames. Those carry 30,000 assignments and 60,000 channel sources,
all of which the workers already had. Each frame now names the last applied batch, and a hello returns it. The first frame omits the
sources of a run whose tasks have not changed since.

`benchmarks/run coordinator --failovers 3` with 2,000 simulated workers, on 32 otherwise idle vCPUs, in three alternating runs:

| | Each failover, ms | Median |
| --- | --- | --- |
| Before | 755, 603, 608; 729, 649, 696; 625, 648, 627 | 648 |
| This change alone | 628, 445, 490; 455, 392, 391; 473, 480, 377 | 455 |

Sending the sources after the freeze would have been simpler. It was rejected because a worker that has missed a restart would then
record its cut with a superseded sender.

## A silent leader

SOFAJRaft checked its 400 ms timeout every 400 to 600 ms, and the follower that notices first may be too far behind to win. Now 450 ms of
silence counts like a closed connection, and the most advanced follower campaigns. The library's timeout is 600 ms, so that the two do
not split the vote.

SIGSTOP 30 ms into a pause, with 30 workers and 450 tasks on six one-core VMs, and three two-core coordinators:

| | Each freeze, ms |
| --- | --- |
| Before | 803, 1,455, 807 |
| After | 657, 787, 661, 720, 680, 709 |
| For comparison, SIGKILL before | 332, 374, 415 |

A leader that stalls for 450 to 1,000 ms is now always replaced, where it used to be replaced only sometimes. A two-core leader that
2,004 simulated workers saturated had no unprovoked election in four minutes.

That leader is too small for a fast failover: 2,159, 3,708, 2,967 and 2,332 ms, against 195 ms for a plain freeze. In the last trial the
compiler threads took 0.9 s of CPU time, the connections 0.5 s and the control thread 0.4 s. After 1.5 s the workers' RPC handshakes
join them.

## Rejected: a failover in the training run

The ahead-of-time caches come from a cluster with one replica, so they lack the classes of elections and replication. Training with
three replicas and a kill shortened the election from 67, 73 and 173 ms to 44, 38 and 53 ms on a loaded machine. But creating the caches
on two cores took 72 s instead of 47 s, which every installation pays.
