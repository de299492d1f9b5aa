# Starting a consumer before the second copy

A command that writes a large output at its end leaves no time for [early replication](early-replication.md), and its consumer waited 10 s per GB.

## Design

| Question | Options | Chosen |
| --- | --- | --- |
| Who knows the unsaved outputs? | A record per producer would add about 8,500 to the nightly, mostly unused. | Only the leader, until an assignment copies them into the consumer's state. |
| What orders the commits? | Storing the consumer's result in a hidden phase would add a phase to every view. | The worker holds its report back, and replicas refuse an early one. |
| Which slots? | Competing with ready tasks would need a second kind of entry in the queues, the claims and the deadlock check. | Those that a pass leaves free. |
| Which machine? | The replica's machine would fetch the same bytes twice. | The producer's. |

A step of a consumer that has finished could not end, since no producer advances during it. The worker now ends such a step itself. The first
version also showed the wait for the producer as queueing in the profile.

## Gain

Seconds from the end of a command that has just written 400 MB to the start of its consumer, on two workers with loopback limited to 100 MB/s.
One build alternated with and without `needs`, which prevents an early start, on a VM with a load average over 100.

| Waiting | Early |
| --- | --- |
| 3.6, 4.0, 4.1 | 0.9, 0.7, 0.8 |

The [model of the nightly](nightly-build.md#the-wide-links-producers-went-first) starts 600 to 900 tasks early and **gains no wall time**: those
commands write before they compute, and its slots are rarely free. The effect on freezes was not measured. An early consumer takes a free slot like any task.

## Checks

- With both guards of the commit order removed, the simulator failed at its fifth random seed: `r-3.3.1 became SUCCEEDED before r-3.2.1 had succeeded`.
- The new check first read the state after a record, and was wrong: a failure that ends a run can supersede its own dependency, through a channel, in that record.
- The history checker took every input that a task had read for saved. For outputs of 16 MiB or more, that now follows only from a saved consumer.
- The fault scenarios have no output of that size. With the threshold at one byte and saves delayed by a second, `RandomFaultsIT` passed, but started only six tasks early.

## Not built: hashing during the command

The digest must be that of the final bytes. A CRC of the final file would let a task store other bytes under a digest, and times miss stores through a mapping.
A read lease proves that nothing writes, but only once the file is closed, after which compilers and linkers exit. In the model, a hash at a quarter of the cost
saved 0.4 s of 112, which is within its noise.
