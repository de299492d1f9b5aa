const vscode = require("vscode");

/** A configuration with a task talks to the gdb on that task's worker. */
function listArguments({ configuration: { run, task, pid, epoch, config } }) {
  if (task === undefined) {
    return ["dap"];
  }
  const options = Object.entries({ pid, epoch, config })
    .filter(([, value]) => value !== undefined)
    .map(([name, value]) => `--${name}=${value}`);
  return ["gdb", ...options, "--", run, task, "--interpreter=dap"];
}

exports.activate = (context) => {
  context.subscriptions.push(
    vscode.debug.registerDebugAdapterDescriptorFactory("freezeframe", {
      createDebugAdapterDescriptor(session) {
        const executable = vscode.workspace.getConfiguration("freezeframe").get("executable");
        const options = { cwd: session.workspaceFolder?.uri.fsPath };
        return new vscode.DebugAdapterExecutable(executable, listArguments(session), options);
      },
    }),
  );
};
