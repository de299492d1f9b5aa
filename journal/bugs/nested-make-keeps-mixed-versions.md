# A nested make kept the outputs of two versions of a program

- **Found by** a model tester of [script-mixes-program-versions](script-mixes-program-versions.md).
- **How it showed:** Two workers differ in a program that only nested makes start. The command named the program and ran the edges again, but succeeded with outputs of both versions.
- **Cause:** It had published the first run's outputs, so each `make` found its target up to date.
- **Fix:** The results that are rejected as mixed, and their descendants, are neither published nor recorded (`MixedVersions.selectPublishableResults`). The next run starts from the files that they found.
- **Rejected:** Backdating those outputs, which [broke other programs](exec-edit-survives-in-nested-build.md) when it was tried for overrides.
- **Cost:** A mixed run that fails, or that `--attach` collects, leaves these files unwritten too.
- **Remainder:** [earlier-nested-output-keeps-other-version](earlier-nested-output-keeps-other-version.md).
- **Test:** `ToolchainIT#nestedMakeUsesOneVersionOfAProgram`.
