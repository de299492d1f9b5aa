# Edges without the filter mix versions of a program that a script starts (open)

- **Found by** the model that fixed [unobservable-script-mixes-program-versions](unobservable-script-mixes-program-versions.md), as what that fix leaves.
- **How it shows:** As in that case, if the edges run without the seccomp filter, if a server outside the sandbox starts the program, or if it starts after a mount or after 200,000 distinct accesses.
- **Cause:** No call of the task that the worker sees names the program. The kernel permits one seccomp listener for a process, so a task that has its own cannot be recorded.
- **Failed attempt:** Reading the scripts, as described there.
- **Not tried:** Running all such edges again on one machine, which would end their distribution also on uniform workers.
- **Test:** `ToolchainIT#unfilteredTasksUseOneVersionOfAProgramThatOnlyAScriptStarts` is expected to fail.
