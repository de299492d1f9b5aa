# Searching all logs

**Problem.** A model tester needed 0.38 s per `logs` command, so 32 minutes for 5,000 tasks, and 9 s with a loop over the HTTP API. The target is 30,000 logs in 2 s.

| Option | Decision |
| --- | --- |
| The client or the leader fetches every log | Not built. All bytes would pass the leader, which also serves freezes. |
| Each holder searches its own logs, in batches, and the next holder takes over after a failure | Chosen. Only matches travel. A log that nobody could read is named, so "no match" is never a guess. |
| `java.util.regex` | Rejected. It backtracks, so a viewer's pattern could occupy every worker indefinitely. |
| RE2/J, which the conditions already use through CEL | Chosen. It is linear but slow, and has no limit on nested counted repetitions, so `LogPattern` adds one. |

**Measured**, one run each: 30,000 logs of 20 lines (32 MB), four workers and one coordinator on eight cores of a busy machine, without start-up caches.
The times include the client's start, which was 0.56 s for `status`.

| Pattern | Matches | Seconds |
| --- | --- | --- |
| `unit 2999[0-9] part 7`, the first search | 10 | 1.13 |
| A case-insensitive alternation of `error` and `fatal` | 0 | 2.05 |
| `part` | 600,000 | 1.14 |
| `unit 12345 ` | 20 | 0.95 |

A pattern without a literal prefix runs RE2/J's automaton on every byte, with one thread per worker. That is the limit on few workers. Not measured: many machines, and large logs.

Measured again with start-up caches, three times each, at a load of 200: 0.62 to 0.77 s for the first pattern, 1.85 to 2.14 s for the alternation, 0.93 to 1.00 s for `part`, and 1.41 to 2.22 s for `[0-9]+ errors?`.

## Four threads per worker

A worker now searches four consecutive slices of a request at once. Three alternations on one data set of 30,000 logs, each on a restarted cluster with 4 workers on 8 shared vCPUs, at a load of 70 to 125:

| Seconds | One thread | Four threads |
| --- | --- | --- |
| The alternation, as the cluster's first search | 5.22, 2.82, 2.59 | 2.28, 2.34, 1.58 |
| The same again | 2.44, 1.66, 1.65 | 1.31, 1.95, 1.14 |
| `[0-9]+ errors?`, the second time | 1.87, 1.40, 1.35 | 1.21, 2.61, 0.90 |
| A literal prefix, the second time | 1.02, 0.61, 0.55 | 0.52, 1.18, 0.40 |

RE2/J has no DFA, and does not expose its syntax tree, from which a required substring could be taken. Filtering with `java.util.regex` was rejected, because the dialects differ and a match could be missed.

On a cluster that had run the tasks itself, `benchmarks/front_ends.py logs` took at most 1.85 s in 15 searches, at a load of 130 to 185. The first search after a restart of all nodes can still exceed 2 s, as above.
