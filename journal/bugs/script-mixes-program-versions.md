# A build mixes versions of a program that a script starts (open)

- **Found by** a model reviewer, from a limit in the documents.
- **How it shows:** One worker has another version of a program that the edges start through `sh wrapper.sh`. The build succeeds with outputs of both versions.
- **Cause:** The toolchain holds only the programs that the manifest's commands name. The same applies to system headers and most libraries.
- **Not tried:** The observations name every host file that a task has read, so the leader could refuse a result whose version of one differs from that of an earlier result.
- **Test:** `ToolchainIT#tasksUseOneVersionOfAProgramThatOnlyAScriptStarts` is expected to fail.
