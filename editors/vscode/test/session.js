// Drives `freezeframe dap` with the VS Code team's test client, on the cluster in FREEZEFRAME_CONFIG.
const { execFileSync } = require("node:child_process");
const fs = require("node:fs");
const path = require("node:path");
const { DebugClient } = require("@vscode/debugadapter-testsupport");

const ROOT = path.resolve(__dirname, "../../..");
const LAUNCHER = path.join(ROOT, "freezeframe");
const TIMEOUT_MS = 90_000;

class Session extends DebugClient {
  /** Starts an adapter and copies the example project. Both are removed after the test. */
  static async open(testContext, capabilities = {}) {
    const session = new Session(LAUNCHER, "dap", "freezeframe");
    session.directory = fs.mkdtempSync("/var/tmp/freezeframe-dap-");
    session.workflow = path.join(session.directory, "workflow.yaml");
    session.consoleText = "";
    session.on("output", (event) => (session.consoleText += event.body.output));
    fs.cpSync(path.join(ROOT, "examples/waveplot"), session.directory, { recursive: true });
    await session.start();
    testContext.after(async () => {
      await session.stop();
      fs.rmSync(session.directory, { recursive: true });
    });
    await session.initializeRequest({ adapterID: "freezeframe", ...capabilities });
    return session;
  }

  /** Runs `action` and returns the body of the next event with that name. */
  async expectEvent(name, action) {
    let timer;
    const event = new Promise((resolve, reject) => {
      this.once(name, resolve);
      timer = setTimeout(() => reject(new Error(`no ${name}:\n${this.consoleText}`)), TIMEOUT_MS);
    });
    try {
      return (await Promise.all([event, action()]))[0].body;
    } finally {
      clearTimeout(timer);
    }
  }

  sendStartRequest(request, attributes = {}) {
    const outputDirectory = path.join(this.directory, "output");
    const allAttributes = { workflow: this.workflow, outputDirectory, ...attributes };
    return this.expectEvent("initialized", () => this.send(request, allAttributes));
  }

  editWorkflow(oldText, newText) {
    const text = fs.readFileSync(this.workflow, "utf8");
    fs.writeFileSync(this.workflow, text.replace(oldText, newText));
  }

  findLine(text) {
    const lines = fs.readFileSync(this.workflow, "utf8").split("\n");
    return lines.findIndex((line) => line.includes(text)) + 1;
  }

  async findThreadId(task) {
    return (await this.threadsRequest()).body.threads.find((thread) => thread.name === task).id;
  }

  /** Expands a scope and then variables by name, and returns the children's values by name. */
  async readVariables(frameId, ...names) {
    let children = (await this.scopesRequest({ frameId })).body.scopes;
    for (const name of names) {
      const { variablesReference } = children.find((child) => child.name === name);
      children = (await this.variablesRequest({ variablesReference })).body.variables;
    }
    return Object.fromEntries(children.map((child) => [child.name, child.value]));
  }

  async evaluateInConsole(frameId, expression) {
    return (await this.evaluateRequest({ frameId, expression, context: "repl" })).body.result;
  }

  /** Resumes until the run ends, and returns the output of the binary that it built. */
  async finishAndRunBinary(threadId) {
    await this.expectEvent("terminated", () => this.continueRequest({ threadId }));
    return execFileSync(path.join(this.directory, "output/bin/waveplot"), { encoding: "utf8" });
  }
}

function runCommand(...commandArguments) {
  return JSON.parse(
    execFileSync(LAUNCHER, [...commandArguments, "--json"], { timeout: TIMEOUT_MS }),
  );
}

function waitUntil(description, condition) {
  const deadlineMs = Date.now() + TIMEOUT_MS;
  while (!condition()) {
    if (Date.now() > deadlineMs) {
      throw new Error(`timeout while waiting until ${description}`);
    }
  }
}

module.exports = { Session, runCommand, waitUntil };
