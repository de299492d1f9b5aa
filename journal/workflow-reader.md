# Reading workflows

## Problem

A workflow of 30,000 tasks must start within 3 s, with 1 s as the goal. Every error needs a line, and YAML's implicit types
must not change what the user typed.

## Choices

- The reader consumes parser events (snakeyaml-engine, Jackson) and keeps every scalar as text, so `007` and `no` survive and the
  alias limit is charged before anything is expanded. Tags are refused: ignoring the one in `run: ! grep x` would invert the result.
- An input directory that contains outputs could depend on their producers, but two compiles that both read `src/` and write into it
  would then form a cycle. Always refusing it would forbid a generated header in `include/`. It is refused only when an old copy of the
  output is on disk and the task does not list that output, the one case that gives a wrong result silently.
- "Is this receiver an ancestor of its sender" is a reachability query, so not linear in general. Only channels within one strongly
  connected component of the combined graph are tested, 64 receivers per pass.

## Measurements

All on a 32-core machine with other work on it; no idle measurement exists. Reading 30,000 tasks in a new JVM, load average 12 to 27,
one or two runs each:

| Variant | JSON | YAML |
| --- | --- | --- |
| Serial collector | 1.2 s | 1.8 s |
| Without the client's second check of inputs against outputs (kept) | 1.2 s | 1.7 s |
| Young generation of 32 MiB | 1.3 s | 1.6 s |
| Parallel collector | 1.2 s | 1.5 s |
| C1 only | 1.4 s | 2.1 s |
| 300,000 tasks, serial collector | 4.9 s, 1.3 GiB | 8.1 s, 1.4 GiB |

The first guess was garbage collection. It is 40% of the time at 300,000 tasks, but heap settings change little at 30,000, where the
process uses 6 to 9 s of CPU in 2 s, against under 3 s with C1 only: the work ends before the optimizing compiler does. The profile has
no peak apart from the YAML scanner. An ahead-of-time cache trained on the same file gave 1.8 s against 2.0 s for the whole `validate`.

The other stages, without that cache: 1.0 s to initialize TLS and JSON, 0.13 s to scan and upload 100 sources, 0.1 s to build and
serialize the 6.6 MB plan, and 0.5 to 0.7 s for the coordinator to receive, verify and replicate it. The initialization now runs
beside the parser; its gain was not measured by itself. With that and the cache, the first task started after 2.8 to 4.5 s at a
load average of 53.

The goal is missed, and the requirement is not shown. Not tried: streaming tasks to the coordinator while the file is parsed, and
storing each source entry once instead of once per task. [submission-latency.md](submission-latency.md) continues from here.

## Files as people save them

Of 50 generated variants of two workflows, none was accepted with a different `validate` result. One was wrongly refused, `5E-01` for
`cpus`, and is accepted now. The other twelve refusals are of invalid files.
