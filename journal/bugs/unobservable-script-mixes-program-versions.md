# Unobservable edges mix versions of a program that a script starts (open)

- **Found by** the model that fixed [script-mixes-program-versions](script-mixes-program-versions.md), as what that fix leaves.
- **How it shows:** As in that case, if the edges connect to a loopback socket or are unobservable for another reason.
- **Cause:** The fix compares observations, and these results have none. A server such as sccache starts programs outside the sandbox, so no record of the task can name them.
- **Tried:** `ToolchainPlanner` read each `.sh` file that a command names, and required one version of the programs in its text if the workers differ. The test passed, but with
  `tool=translate; $tool` the build still succeeded with both versions. The change was dropped: it covers neither variables, makefiles, headers nor libraries, and it restricts every task
  to some workers because of a program that a script only mentions.
- **Not tried:** Keeping the incomplete observations of such a task for this comparison alone. They would cover all but what a server starts.
- **Not tried:** Running all such edges again on one machine. That would end the distribution of every build that uses sccache, also on uniform workers.
- **Test:** `ToolchainIT#unobservableTasksUseOneVersionOfAProgramThatOnlyAScriptStarts` is expected to fail.
