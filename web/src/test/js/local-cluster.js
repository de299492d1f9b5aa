import { execFile, spawn } from "node:child_process";
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { mkdtempSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { promisify } from "node:util";

const LAUNCHER = join(import.meta.dirname, "../../../../freezeframe");

/** A real cluster in a temporary directory, driven through the CLI. */
export class LocalCluster {
  directory = mkdtempSync("/var/tmp/freezeframe-web-");
  #clusterDirectory = join(this.directory, "cluster");
  #environment = {
    ...process.env,
    FREEZEFRAME_CONFIG: join(this.#clusterDirectory, "client.json"),
  };
  /** @type {import("node:child_process").ChildProcess[]} */
  #uiProcesses = [];

  /** Starts the nodes that are down, which at first are all. */
  async start() {
    await this.runCommand(
      "local",
      "start",
      "--directory",
      this.#clusterDirectory,
      "--workers",
      "2",
      "--slots",
      "4",
    );
  }

  async stop() {
    this.#uiProcesses.forEach((uiProcess) => uiProcess.kill("SIGKILL"));
    await this.runCommand("local", "stop", "--directory", this.#clusterDirectory);
    await rm(this.directory, { recursive: true });
  }

  /** Runs a command that must succeed, and returns its JSON document. @param {string[]} commandLine */
  async runCommand(...commandLine) {
    const { stdout } = await promisify(execFile)(LAUNCHER, [...commandLine, "--json"], {
      env: this.#environment,
    });
    return JSON.parse(stdout);
  }

  /**
   * @param {Record<string, object>} tasks
   * @param {Record<string, string>} sources file contents by name
   * @param {string[]} options
   * @returns {Promise<string>} the run's ID
   */
  async submitWorkflow(tasks, sources = {}, ...options) {
    const directory = await mkdtemp(join(this.directory, "workflow-"));
    const files = {
      ...sources,
      "workflow.json": JSON.stringify({ name: "<i>release</i>", tasks }),
    };
    for (const [name, content] of Object.entries(files)) {
      await writeFile(join(directory, name), content);
    }
    return (await this.runCommand("submit", join(directory, "workflow.json"), ...options)).run;
  }

  /** Starts `freezeframe ui`. @param {string[]} options  */
  async startUi(...options) {
    const uiProcess = spawn(LAUNCHER, ["ui", "--json", ...options], {
      env: this.#environment,
      stdio: ["ignore", "pipe", "ignore"],
    });
    this.#uiProcesses.push(uiProcess);
    for await (const line of createInterface(uiProcess.stdout)) {
      /** @type {{url?: string}} */
      const { url } = JSON.parse(line);
      return url ? { url, uiProcess } : Promise.reject(new Error(line));
    }
    throw new Error("freezeframe ui printed no URL");
  }
}
