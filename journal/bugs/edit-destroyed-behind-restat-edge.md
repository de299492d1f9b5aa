# An edit is overwritten behind a `restat` edge (open)

- **Found by** a model tester.
- **How it shows:** An edge copies a template into a directory of an ancestor. That ancestor reruns, and the copy is repeated over an edit although a `restat` edge between them is unchanged.
- **Cause:** `SourceCreators` walks through `restat` edges, which CMake's ExternalProject needs.
- **Fix left to try:** Four rules in a row that infer a replacement from stamps have each had a counterexample. Repeat the edge exactly if an ancestor's execution has written or deleted its paths.
- **Test:** `NinjaRecordsIT#unchangedRestatOutputRepeatsNoCopyOverAnEdit`, expected to fail.
