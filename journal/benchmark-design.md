# Benchmarks that check themselves without a shared file system

The benchmarks run 30,000 tasks on machines that the client cannot log in to. The options below were compared by estimate, not by
building each.

## Ending 30,000 live tasks

The tasks must exit normally, because their heartbeats are outputs.

| Option | Problem |
| --- | --- |
| `cancel` | Saves no outputs. |
| A deadline in each command | The length of a measurement is unknown at submission. |
| A file that tasks poll | No shared file system. |
| Restart a live controller that sends "stop" | Its assigned receivers count as consumers and are rerun, unless the run is fully frozen. One worker would also hold 30,000 channels. |
| Chosen: restart a blocked gate, on which the root of a tree of stop channels depends | None. The root is still pending, so only the gate is superseded. It costs one idle channel per task. |

## Heartbeats

At 10 per second, 30,000 tasks and 900 s of running time there are 270 million. As text timestamps that is 3.8 GB; as variable-length
deltas, two bytes each, 540 MB. The client checks one report at a time and keeps only its ends.

A task that blocks in `send` writes no heartbeat, so a worker that only withheld replies would pass the check without stopping
anything. The task therefore polls its connections and never blocks in a channel call.

## A queue that stays at 50,000

A throttled receiver with an initial burst drifts: a 10% rate mismatch at 2,750 messages per second is 137,000 messages after 500 s.
A closed loop cannot drift. The hot receiver and a partner answer each other's messages one for one, so the number in circulation is
constant, and it collects in front of the slower of the two.

## 3 TB without the client

Each task reports the checksum of its output and the sum of its inputs' checksums. Data is seeded from the kernel's entropy in each
attempt, so a consumer that read a superseded attempt's output fails the comparison too.

A link with 17,000 inputs of the mean size would need 1.7 TB on one machine. Those inputs are therefore small objects, and the other
13,000 outputs carry the 3 TB.

## Can the checks fail?

With SIGCONT sent to one worker's tasks every 200 ms during `all-live`, the benchmark named two tasks, with heartbeats 31 and
41 ms after a `frozen` report, and failed.

## A wrong first fan-out

The first `fan-out` brought 100 MB to 12 consumers in 0.5 times one transfer. The load printed beside it showed that all of them ran
on one worker: each requested 0.01 CPUs, so input locality put them where the artifact already was. A consumer now requests most of a
worker, and the number of distinct workers is part of the result.

That number exposed a second mistake. The gate was `sleep infinity` with 0.01 CPUs, and its reservation kept any task that needs all of
a worker's slots off that worker. Fifty small runs could have taken 50 one-slot workers from nightly. The gate now blocks in
`receive`, which gives its slot back.
