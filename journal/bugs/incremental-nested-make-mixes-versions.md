# An incremental nested make mixed two versions of a program

- **Found by** a model tester.
- **How it showed:** Workers differ in a program that only a nested `make` starts. The first build ran the edge on one worker, and the incremental one on the other. It succeeded with outputs of both versions.
- **Cause:** `MixedVersions` compared only the last execution of each edge, although `make` keeps outputs of earlier ones.
- **Fix:** The record of an edge that starts `make` or `ninja` accumulates the host files that its executions have read (`RetainedHostEntries`), and those are compared too. A mix clears them, and the nested build
  [starts from scratch](earlier-nested-output-keeps-other-version.md).
- **Rejected:** Comparing only the previous record, which loses the program after one execution with nothing to do. Retaining the reads of every edge, which would build everything twice after a compiler upgrade.
- **Test:** `ToolchainIT#incrementalNestedMakeUsesOneVersionOfAProgram`.
- **Cost:** A new field in the build directory's state. After an upgrade of a program or system file that a nested build has used, one command needs a second run with a full nested build, and fails with that advice if it is `--attach` or has a restart's override.
- **Limit:** Other incremental tools are not recognized, and executions under earlier releases are not known.
