# Unobservable edges mix versions of a program that a script starts

- **Found by** the model that fixed [script-mixes-program-versions](script-mixes-program-versions.md), as what that fix leaves.
- **How it shows:** As in that case, if the edges connect to a loopback socket or are unobservable for another reason.
- **Cause:** The fix compares observations, and these results have none. A server such as sccache starts programs outside the sandbox, so no record of the task can name them.
- **Tried:** `ToolchainPlanner` read each `.sh` file that a command names, and required one version of the programs in its text if the workers differ. The test passed, but with
  `tool=translate; $tool` the build still succeeded with both versions. The change was dropped: it covers neither variables, makefiles, headers nor libraries, and it restricts every task
  to some workers because of a program that a script only mentions.
- **Fix:** The worker keeps recording after the call that makes a task unobservable, and saves what it knows as `partial_observations`. `MixedVersions` compares those like any others. Nothing reuses them.
- **Cost:** Such a task now pays for the recording, the hashing of its host files and a table, like an observed one. Results have one more field, which an older node ignores.
- **Remains:** [unfiltered-script-mixes-program-versions](unfiltered-script-mixes-program-versions.md).
- **Test:** `ToolchainIT#unobservableTasksUseOneVersionOfAProgramThatOnlyAScriptStarts`.
