# A nested make keeps what an earlier command has built with another version of a program

- **Found by** a model, by reading the code. It remains of [nested-make-keeps-mixed-versions](nested-make-keeps-mixed-versions.md).
- **How it shows:** One target is built, and a worker gets a new version of a program that only nested makes start. The next command names the program, runs the edges again, and succeeds with outputs of both versions.
- **Cause:** Only the files of the mixed run are withheld. The `make` of the earlier edge finds its published targets up to date, as it does under `ninja`.
- **First failed attempt:** Later tasks saw what the edge had read as newer than its outputs. That [started maintainer rules](upgrade-makes-nested-make-regenerate.md), and missed a build that [always runs](build-always-keeps-object-of-old-version.md) or is [extracted](extracted-project-keeps-object-of-old-version.md).
- **Second failed attempt:** Later tasks saw all outputs of the edge's executions as old. That removed every mix, but also outdated the stamps of rules that must run once, and [patched a source twice](upgrade-repeats-patch-of-nested-make.md).
  The observations of an edge do not tell which of its files the program has written. Both attempts were undone.
- **Fix left to try:** Fail the command, and name the nested build to clean.
- **Test:** `ToolchainIT#nestedMakeRebuildsTheOutputsOfAnEarlierCommandWithOneVersion`.
- **Closed** by [local edges](../ninja-local-edges.md).
