# An incremental nested make mixes two versions of a program

- **Found by** a model tester.
- **How it shows:** Workers differ in a program that only a nested `make` starts, or it is upgraded. The first build uses one version, and the incremental one the other. It succeeds with outputs of both.
- **Cause:** `MixedVersions` compares only the last execution of each edge, although `make` keeps outputs of earlier ones.
- **Failed attempt:** The record of an edge that starts `make` or `ninja` accumulated the host files that its executions had read. That found the mix, but every ordinary upgrade then forced a full nested build, and
  [both ways to force one](earlier-nested-output-keeps-other-version.md) broke builds. It was undone.
- **Test:** `ToolchainIT#incrementalNestedMakeUsesOneVersionOfAProgram`.
- **Closed** by [local edges](../ninja-local-edges.md).
