# Typed identifiers

Epochs were `long` beside times and versions, as in `applyStepEnded(run, epoch, timeMs)`. Worker names, machine names, run IDs and
user names were all `String`, so `Map<String, Set<String>>` said nothing about its contents.

## Decision

| Identifier | Type | Reason |
| --- | --- | --- |
| Epoch, worker, machine | The records `Epoch`, `WorkerId` and `MachineId` | Used in the coordinator, the worker and the simulator. |
| Attempt | The protobuf message `AttemptId` | It already existed. |
| Task | `int` | It is a dense index into the graph's `int[]` arrays, bit sets and `IntStream`s. Those cannot hold a record, so every traversal would convert or box at each edge. That is reasoning: no typed version was built or timed. |
| Run | `String` | Not converted. It is the remaining candidate, mainly for the maps of the retention code. |

Generated protobuf classes, JSON documents, the Java client and the task API keep their primitives, so no format or public signature
changed. Code that copies or compares two protobuf fields does not convert them. `transport`, `artifact-store` and the simulated
network keep strings.

The records implement `equals` and `hashCode` explicitly. The generated ones link a method handle at their first call, which for
`Epoch` would be inside a pause. That delay was not measured here. The hash codes are those of the wrapped values, so no hash map
changed its iteration order.

## How it was checked

The declarations were retyped by a throwaway pass over javac's attributed trees, which followed assignments, calls and type arguments.

- The compiler accepted one real mistake: `workerIds.stream().map(workers::get)` in `UploadService`, with strings against a map keyed
  by `WorkerId`. No upload would have found a worker. The pass reported it, because it treats the argument of `get`, `contains`,
  `remove` and `equals` as having the key's type. It reported no other such call.
- Two messages formatted an `Epoch` with `%d`, and one test compared such a map with a map of strings.
- 300 seeds in each of the simulator's three modes print identical counters before and after, including the number of events.
