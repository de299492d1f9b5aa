const vscode = require("vscode");

exports.activate = (context) => {
  context.subscriptions.push(
    vscode.debug.registerDebugAdapterDescriptorFactory("freezeframe", {
      createDebugAdapterDescriptor(session) {
        const executable = vscode.workspace.getConfiguration("freezeframe").get("executable");
        const options = { cwd: session.workspaceFolder?.uri.fsPath };
        return new vscode.DebugAdapterExecutable(executable, ["dap"], options);
      },
    }),
  );
};
