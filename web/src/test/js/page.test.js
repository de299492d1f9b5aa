// Uses the page in headless Chromium, against a real cluster.
/** @import { Page } from "playwright-core" */
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { describe, test } from "node:test";
import { registerCommandTests } from "./command-tests.js";
import { registerConnectionTests } from "./connection-tests.js";
import { registerDisplayTests } from "./display-tests.js";
import {
  cluster,
  getButton,
  getSection,
  IDLE_TASK,
  openRun,
  openTab,
  pageUrl,
  registerHooks,
  startUiAsUser,
  waitForRunState,
} from "./fixture.js";
import { registerStatementTests } from "./statement-tests.js";

const C_SOURCES = {
  "main.c": `#include <math.h>
    #include <stdio.h>
    int main(int argc, char **argv) { printf("%g", cbrt(argc * 27.0)); }`,
};
const LINK_COMMAND = "cc main.o -o app $LIBS";

/** @param {string} linkCommand */
function createBuildTasks(linkCommand) {
  return {
    "compile/main": { run: "cc -c main.c", inputs: ["main.c"], outputs: ["main.o"] },
    "link/app": { run: linkCommand, inputs: ["main.o"], outputs: ["app"] },
    "test/app": { run: "./app", inputs: ["app"] },
  };
}

/** Confirms the open restart dialog, resumes, and runs the linked program. @param {Page} page @param {string} run */
async function restartAndFinishBuild(page, run) {
  await getSection(page, "1 task will rerun").getByText("link/app").waitFor();
  await getButton(page.getByRole("dialog"), "Restart").click();
  await page.getByText("Restart acknowledged").waitFor();
  await page.getByText("1 override").waitFor();
  await getButton(page, "Resume").click();
  await waitForRunState(page, "succeeded");
  const outputDirectory = join(cluster.directory, run);
  await cluster.runCommand("download", run, "--output-directory", outputDirectory);
  assert.equal(execFileSync(join(outputDirectory, "app"), { encoding: "utf8" }), "3");
}

describe("the web page", () => {
  registerHooks();
  registerCommandTests();
  registerStatementTests();
  registerDisplayTests();

  test("a failed link is caught by a breakpoint, inspected, fixed and resumed", async () => {
    const run = await cluster.submitWorkflow(createBuildTasks(LINK_COMMAND), C_SOURCES, "--paused");
    const page = await openRun(run);
    const breakpoints = await openTab(page, "Breakpoints");
    await breakpoints.getByLabel("Task glob").fill("lnk/*");
    await getButton(page, "Set breakpoint").click();
    await page.getByText("matches no task").waitFor();
    await breakpoints.getByLabel("Task glob").fill("link/*");
    await breakpoints.getByLabel("Location").selectOption("failure");
    await getButton(page, "Set breakpoint").click();
    await getButton(page, "Delete").waitFor();
    await getButton(page, "Resume").click();

    await getSection(page, "Held at a breakpoint").getByRole("link", { name: "link/app" }).click();
    await getSection(page, "Log")
      .getByText(/undefined reference to .cbrt/)
      .waitFor();
    await getSection(page, "Dependencies").getByText("compile/main").waitFor();
    await getSection(page, "Dependents").getByText("test/app").waitFor();
    await getButton(page, "Delete").click();
    await page.getByText("This run has no breakpoints").waitFor();

    await getButton(page, "Restart…").click();
    await page.getByLabel("Environment variables").fill("LIBS=-lm");
    await restartAndFinishBuild(page, run);

    await getButton(page, "Earlier attempt").click();
    await getSection(page, "Log").getByText("Attempt 1").waitFor();
    const history = await openTab(page, "History");
    await history.getByText("submit").waitFor();
    assert.deepEqual(await history.locator("td:nth-child(2)").allTextContents(), [
      "resume",
      "restart",
      "breakpoint",
      "resume",
      "submit",
    ]);
  });

  test("a hung link is found by its elapsed time, inspected, fixed and resumed", async () => {
    const hungCommand = "mkfifo libs.a && cc main.o libs.a -o app";
    const run = await cluster.submitWorkflow(createBuildTasks(hungCommand), C_SOURCES);
    const page = await openRun(run);
    await page.getByLabel("State", { exact: true }).selectOption("running");
    await page
      .getByRole("row")
      .filter({ hasText: "running" })
      .getByRole("link", { name: "link/app" })
      .click();
    await getSection(page, "Processes").getByText(/\/ld /).waitFor();

    await page.getByLabel("Reason for pausing").fill("the link hangs");
    await getButton(page, "Pause").click();
    await page.getByText("Paused by admin: the link hangs").waitFor();
    await getButton(page, "Backtrace").click();
    await getSection(page, "Backtrace")
      .getByText(/#0 .*open/)
      .waitFor();

    await getButton(page, "Restart…").click();
    await page
      .getByRole("dialog")
      .getByRole("textbox", { name: "Command" })
      .fill(`${LINK_COMMAND} -lm`);
    await restartAndFinishBuild(page, run);
  });

  test("task IDs, logs, variables and payloads stay text", async () => {
    const markup = `<img src=x onerror="alert(1)"><script>alert(2)</script>&amp;#?/../%2F`;
    const script = `import freezeframe, os
task = freezeframe.connect()
text = os.environ["FREEZEFRAME_TASK"]
print(text, "\\x1b[2J\\u202e", flush=True)
task.set_state("note", "<b>bold</b>")
task.set_state("checksum", 2**63 + 1)
task.send("report", text.encode())
task.send("report", b"\\xff\\x00")
task.safepoint("sent")`;
    const tasks = {
      [markup]: { run: "python3 send.py", inputs: ["send.py"], sends_to: ["report"] },
      report: IDLE_TASK,
    };
    const run = await cluster.submitWorkflow(tasks, { "send.py": script }, "--paused");
    await cluster.runCommand("break", run, "*", "--at", "safepoint:sent");
    const page = await openRun(run);
    await getButton(page, "Resume").click();

    await getSection(page, "Held at a breakpoint").getByRole("link", { name: markup }).click();
    await getSection(page, "Log").getByText(`${markup} \\u001b[2J\\u202e`).waitFor();
    await getSection(page, "Variables").getByText('"<b>bold</b>"').waitFor();
    await getSection(page, "Variables").getByText("9223372036854775809").waitFor();
    const channels = await openTab(page, "Channels");
    await channels.getByText("Consistent cut of epoch 3").waitFor();
    await getButton(page, "Messages").click();
    await channels.getByText("hex ff 00").waitFor();
    await channels.getByRole("cell", { name: markup }).waitFor();
    await getButton(page, "Restart…").click();
    await getSection(page, "Messages").getByText("1 to 2 discarded").waitFor();

    assert.equal(await page.locator("h1").textContent(), "<i>release</i>");
    assert.equal(await page.locator("body :is(script, i, img:not([src='icon.svg']))").count(), 0);
    await cluster.runCommand("cancel", run);
  });

  test("a partial freeze names the missing task", async () => {
    const script = `import freezeframe, time
task = freezeframe.connect(safepoints="cooperative")
print("connected", flush=True)
time.sleep(600)`;
    const run = await cluster.submitWorkflow(
      { busy: { run: "python3 busy.py", inputs: ["busy.py"] } },
      { "busy.py": script },
    );
    const page = await openRun(run);
    await page.getByRole("link", { name: "busy" }).click();
    await getSection(page, "Log").getByText("connected").waitFor();

    await getButton(page, "Pause").click();

    await getSection(page, "Partially frozen")
      .getByRole("row", { name: /busy worker-\d not at safepoint/ })
      .waitFor();
    await cluster.runCommand("cancel", run);
  });

  test("a second window is told what the first did, and its stale restart is refused once", async () => {
    const run = await cluster.submitWorkflow({ idle: IDLE_TASK });
    const [firstPage, secondPage] = [await openRun(run), await openRun(run)];
    await secondPage.getByRole("link", { name: "idle" }).click();
    await getButton(secondPage, "Restart…").click();
    await secondPage
      .getByRole("dialog")
      .getByRole("textbox", { name: "Command" })
      .fill("echo fixed");

    await getButton(firstPage, "Pause").click();
    await secondPage.getByText("Epoch 2: pause by admin").waitFor();
    await getButton(secondPage.getByRole("dialog"), "Restart").click();

    await secondPage
      .getByRole("alert")
      .getByText("the run is at epoch 2 (pause by admin)")
      .waitFor();
    assert.equal(await firstPage.getByText("Epoch 2: pause").count(), 0);

    await getButton(secondPage.getByRole("dialog"), "Restart").click();
    await getSection(secondPage, "Command").getByText("echo fixed").waitFor();
    await cluster.runCommand("cancel", run);
  });

  test("the URL's secret and the user's role are both required", async () => {
    const run = await cluster.submitWorkflow({ idle: IDLE_TASK }, {}, "--paused");
    const viewerUrl = await startUiAsUser("guest", "viewer");
    const page = await openRun(run, viewerUrl);
    await waitForRunState(page, "frozen");

    assert.ok(await getButton(page, "Resume").isDisabled());
    assert.equal(
      (await fetch(new URL(`../v1/runs/${run}/resume`, viewerUrl), { method: "POST" })).status,
      403,
    );
    assert.equal((await fetch(new URL("/v1/runs", pageUrl))).status, 401);
    assert.equal((await fetch(new URL("../v1/tokens", pageUrl))).status, 403);
  });

  test("a run of 30,000 tasks is shown, navigated and filtered", async (context) => {
    const tasks = Object.fromEntries(
      Array.from({ length: 30_000 }, (_, index) => [`compile/src/unit_${index}.cc`, IDLE_TASK]),
    );
    const run = await cluster.submitWorkflow(tasks);

    // The load times are reported and not asserted, because they depend on the machine.
    const durationsMs = [];
    for (let loadCount = 0; loadCount < 5; loadCount++) {
      const page = await openRun(run);
      const durationMs = await page.waitForFunction(
        () =>
          document.querySelector(".legend") &&
          document.querySelector("[role=tabpanel] td") &&
          performance.now(),
      );
      durationsMs.push(Math.round(Number(await durationMs.jsonValue())));
      await page.close();
    }
    context.diagnostic(`first screen after ${durationsMs.join(", ")} ms`);

    const page = await openRun(run);
    await getSection(page, "Task map").getByText("29,992 pending").waitFor();
    await page.locator("canvas").click({ position: { x: 1, y: 1 } });
    await page.getByRole("heading", { name: "compile/src/unit_0.cc" }).waitFor();
    await page.getByLabel("Filter tasks").fill("_29999");
    await page.getByRole("link", { name: "compile/src/unit_29999.cc" }).waitFor();
    assert.equal(await page.getByRole("tabpanel").getByRole("link").count(), 1);
    await cluster.runCommand("cancel", run);
  });

  // These kill nodes, so they come last.
  registerConnectionTests();
});
