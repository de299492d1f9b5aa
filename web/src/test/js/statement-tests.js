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

    const panel = await selectTask(page, "idle");

    await panel.getByText("was stopped because the run ended").waitFor();
    await panel.getByText("Attempt 1", { exact: true }).waitFor();
    await page.getByRole("tabpanel").getByText("stopped", { exact: true }).waitFor();

    await cluster.runCommand("delete", run);

    await getSection(page, "This run has been deleted").waitFor();
  });

  test("a restart of a failed run says what starts again, and shows a colleague's command", async () => {
    const run = await cluster.submitWorkflow({
      broken: { run: "false" },
      later: { run: "true", needs: ["broken"] },
    });
    const page = await openRun(run);
    await waitForRunState(page, "failed");
    const panel = await selectTask(page, "broken");
    await getButton(panel, "Restart…").click();
    const dialog = page.getByRole("dialog");
    await dialog.getByText("The failed run starts again, with 1 task").waitFor();
    await dialog.getByRole("textbox", { name: "Command" }).fill("true mine");
    await callApi(`runs/${run}/restart`, { task: "broken", command: "false theirs" });
    await cluster.runCommand("wait", run).catch(() => {});

    await getButton(dialog, "Restart").click();

    await getSection(page, "The command has changed meanwhile").getByText("false theirs").waitFor();
    await getButton(dialog, "Restart").click();
    await waitForRunState(page, "succeeded");
    await panel.getByText("Attempt 3").first().waitFor();
    await getButton(panel, "Compare attempts").click();
    await getSection(page, "From attempt 2 to attempt 3").getByText("- false theirs").waitFor();
  });

  test("an unknown task has one error", async () => {
    const run = await cluster.submitWorkflow({ idle: IDLE_TASK }, {}, "--paused");
    const page = await openRun(`${run}&task=absent`);
    const errors = page.getByRole("complementary").locator(".error");

    await errors.nth(3).waitFor({ state: "attached" });

    assert.equal(await errors.filter({ visible: true }).count(), 1);
  });

  test("the stacks of all frozen tasks are merged until the resume", async () => {
    const task = { run: "echo ready; exec sleep 600" };
    const run = await cluster.submitWorkflow({ first: task, second: task });
    const page = await openRun(run);
    for (const name of ["first", "second"]) {
      await selectTask(page, name);
      await page.getByRole("heading", { name }).waitFor();
      await getSection(page, "Log").getByText("ready").waitFor();
    }
    await getButton(page, "Pause").click();
    const tab = await openTab(page, "Stacks");

    await getButton(tab, "Read all stacks").click();

    await tab.getByText("1 distinct stack in 2 live tasks").waitFor();
    await getButton(page, "Resume").click();
    await tab.getByText("distinct stack").waitFor({ state: "detached" });
    await cluster.runCommand("cancel", run);
  });

  test("the timeline agrees with the profile, and fits beside the task panel", async () => {
    const name = "link/a-library-with-a-long-name";
    const run = await cluster.submitWorkflow({ [name]: IDLE_TASK });
    const page = await openRun(run);
    await page.setViewportSize({ width: 1280, height: 900 });
    await selectTask(page, name);
    await getSection(page, "Task map").getByText("1 running").waitFor();
    await callApi(`runs/${run}/restart`, { task: name, command: "true" });
    await waitForRunState(page, "succeeded");
    const { critical_path, timeline } = await callApi(`runs/${run}/profile?timeline=true`);

    const tab = await openTab(page, "Timeline");

    const table = getSection(page, "Critical path").locator(".scroll");
    await table.getByText(critical_path[0].worker).waitFor();
    assert.equal(timeline.attempts.queue_ms[1], critical_path[0].queue_ms);
    assert.equal(await table.evaluate((box) => box.scrollWidth - box.clientWidth), 0);
    await tab.locator("canvas").hover({ position: { x: 94, y: 30 } });
    await tab.getByText(/attempt 1 on/).waitFor();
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

  test("Enter sets a second breakpoint while the first is pending", async () => {
    const run = await cluster.submitWorkflow({ t1: IDLE_TASK, t2: IDLE_TASK }, {}, "--paused");
    const page = await openRun(run);
    await openTab(page, "Breakpoints");
    await page.route(
      /\/breakpoints/,
      (route) => route.request().postDataJSON().glob === "t2" && route.continue(),
    );

    for (const glob of ["t1", "t2"]) {
      await page.getByLabel("Task glob").fill(glob);
      await page.getByLabel("Task glob").press("Enter");
    }

    await waitForNotice(page, "Set a breakpoint on t2.");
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

    await page.getByText(/Paused by admin for 10.*, until .*\d/).waitFor();
    await cluster.runCommand("cancel", run);
  });
}
