# A build mixed versions of a program that a script starts

- **Found by** a model reviewer, from a limit in the documents.
- **How it showed:** One worker has another version of a program that the edges start through `sh wrapper.sh`. The build succeeded with outputs of both versions.
- **Cause:** The toolchain holds only the programs that the manifest's commands name. The same applied to system headers and most libraries.
- **Fix:** After a run, `MixedVersions` compares the host observations of all results, also of those that were up to date. The readers of a mixed file become
  outdated, and the command submits another run whose toolchains include that file. Programs in different directories of the workers' `PATH` are found by their file name and a survey.
- **Rejected:** Comparing every host file. Tasks change logs, locks and caches on their workers, and a required version of one would fail the next run. For the same reason a file is
  required only if the workers differ. Checking each result in the leader would put a blob read before every commit, and needs a reference that survives a failover.
- **Cost:** On workers that differ, the affected edges and all tests run twice, and the second time on fewer workers. The choice is not kept for the next command. `--attach` fails.
- **Remains:** [unobservable-script-mixes-program-versions](unobservable-script-mixes-program-versions.md).
- **Tests:** `ToolchainIT#tasksUseOneVersionOfAProgramThatOnlyAScriptStarts` and the three after it.
