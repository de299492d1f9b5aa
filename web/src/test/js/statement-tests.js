// Each statement of the page comes from what has happened.
import assert from "node:assert/strict";
import { test } from "node:test";
import {
  callApi,
  cluster,
  getButton,
  getSection,
  IDLE_TASK,
  openRun,
  openTab,
  selectTask,
  waitForNotice,
  waitForRunState,
} from "./fixture.js";

export function registerStatementTests() {
  test("a task that the end of the run has stopped names that cause", async () => {
    const run = await cluster.submitWorkflow({ idle: IDLE_TASK });
    const page = await openRun(run);
    await getSection(page, "Task map").getByText("1 running").waitFor();
    await cluster.runCommand("cancel", run);
    await waitForRunState(page, "cancelled");

    await (await selectTask(page, "idle")).getByText("was stopped because the run ended").waitFor();
  });

  test("a breakpoint that is typed during a request is neither reported nor cleared", async () => {
    const run = await cluster.submitWorkflow({ t1: IDLE_TASK, t2: IDLE_TASK }, {}, "--paused");
    const page = await openRun(run);
    await openTab(page, "Breakpoints");
    /** @type {Promise<import("playwright-core").Route>} */
    const delayedRequest = new Promise((resolve) => page.route(/\/breakpoints/, resolve));
    await page.getByLabel("Task glob").fill("t1");
    await getButton(page, "Set breakpoint").click();
    const request = await delayedRequest;
    await page.getByLabel("Task glob").fill("t2");

    await request.continue();

    await waitForNotice(page, "Set a breakpoint on t1.");
    assert.equal(await page.getByLabel("Task glob").inputValue(), "t2");
  });

  test("a step that has no worker says what it waits on", async () => {
    const task = { run: "true", resources: { labels: { absent: "label" } } };
    const run = await cluster.submitWorkflow({ special: task }, {}, "--paused");
    await callApi(`runs/${run}/step`, { task: "special", timeout_ms: 0 });

    const page = await openRun(run);

    await getSection(page, "Step by admin")
      .getByText(/has not started: it is waiting on .*absent/)
      .waitFor();
    await cluster.runCommand("cancel", run);
  });

  test("a hit shows the error of its condition", async () => {
    const run = await cluster.submitWorkflow({ idle: IDLE_TASK }, {}, "--paused");
    await callApi(`runs/${run}/breakpoints`, {
      glob: "idle",
      at: "before",
      condition: "1 / (attempt - 1) > 0",
    });
    await callApi(`runs/${run}/resume`, {});

    const page = await openRun(run);

    await getSection(page, "Held at a breakpoint")
      .getByText("cannot evaluate the condition")
      .waitFor();
    await cluster.runCommand("cancel", run);
  });

  test("a refusal stays after later notices", async () => {
    const run = await cluster.submitWorkflow({ idle: IDLE_TASK }, {}, "--paused");
    const page = await openRun(run);
    await openTab(page, "Breakpoints");

    for (const glob of ["absent", "idle", "idl*", "id*"]) {
      await page.getByLabel("Task glob").fill(glob);
      await getButton(page, "Set breakpoint").click();
      await waitForNotice(page, glob === "absent" ? "was refused" : `Set a breakpoint on ${glob}.`);
    }

    assert.equal(await page.locator("#notices").getByText("was refused").count(), 1);
  });

  test("a timed pause shows its limit", async () => {
    const run = await cluster.submitWorkflow({ idle: IDLE_TASK });
    await callApi(`runs/${run}/pause`, { ttl_ms: 600_000 });

    const page = await openRun(run);

    await page.getByText(/Paused by admin for 10/).waitFor();
    await cluster.runCommand("cancel", run);
  });
}
