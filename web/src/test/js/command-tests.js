// The pending state and the outcome of each command.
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
  startUiAsUser,
  waitForNotice,
  waitForRunState,
} from "./fixture.js";

export function registerCommandTests() {
  test("a resume is pending until it is refused, because another window was first", async () => {
    const run = await cluster.submitWorkflow({ quick: { run: "true" } }, {}, "--paused");
    const page = await openRun(run);
    /** @type {Promise<import("playwright-core").Route>} */
    const delayedRequest = new Promise((resolve) => page.route(/\/resume/, resolve));

    await getButton(page, "Resume").click();
    await getButton(page, "Resume").and(page.locator("[aria-busy=true]:disabled")).waitFor();
    await callApi(`runs/${run}/resume`, {});
    await (await delayedRequest).continue();

    await waitForNotice(page, new RegExp(`${run}: Resume was refused: .*resume by admin`));
  });

  test("a step shows its refusal, or its user and where it stopped", async () => {
    const script = 'import freezeframe\nfreezeframe.connect().safepoint("parsed")';
    const tasks = {
      parse: { run: "python3 parse.py", inputs: ["parse.py"] },
      report: { run: "true", needs: ["parse"] },
    };
    const [run, url] = await Promise.all([
      cluster.submitWorkflow(tasks, { "parse.py": script }, "--paused"),
      startUiAsUser("second-user", "engineer"),
    ]);
    const page = await openRun(run, url);

    await getButton(await selectTask(page, "report"), "Step").click();
    await waitForNotice(page, /Step report was refused: .*waits for a dependency/);
    await selectTask(page, "parse");
    await page.getByRole("heading", { name: "parse" }).waitFor();
    await getButton(page, "Step").click();

    await getSection(page, "Step by second-user")
      .getByText("parse stopped at safepoint parsed")
      .waitFor();
    await getButton(page, "Resume").click();
    await waitForRunState(page, "succeeded");
  });

  test("a double click deletes one breakpoint, and Back closes the restart dialog", async () => {
    const run = await cluster.submitWorkflow({ idle: IDLE_TASK }, {}, "--paused");
    for (const at of ["before", "before"]) {
      await callApi(`runs/${run}/breakpoints`, { glob: "idle", at });
    }
    const page = await openRun("r-0");
    await page.getByText("Cannot load r-0").waitFor();
    await page.getByRole("link", { name: `${run} ` }).click();
    await openTab(page, "Breakpoints");

    await getButton(page, "Delete").first().click();
    await getButton(page, "Delete").nth(1).waitFor({ state: "detached" });
    await page.mouse.down({ clickCount: 2 });
    await page.mouse.up({ clickCount: 2 });

    await openTab(page, "Tasks");
    await getButton(await selectTask(page, "idle"), "Restart…").click();
    await page.getByRole("dialog").getByRole("textbox", { name: "Command" }).fill("echo fixed");
    await page.goBack();
    await page.getByRole("dialog").waitFor({ state: "detached" });
    await page.goForward();
    await getButton(page, "Restart…").click();
    assert.equal(
      await page.getByRole("dialog").getByRole("textbox", { name: "Command" }).inputValue(),
      "echo fixed",
    );
    await page.evaluate(() => history.go(-2));
    await page.getByRole("dialog").waitFor({ state: "detached" });

    const { epoch, breakpoints } = await callApi(`runs/${run}`);
    assert.deepEqual([epoch, breakpoints.length], [1, 1]);
  });

  test("a restart runs the command that its dialog shows, after another window's", async () => {
    const run = await cluster.submitWorkflow({ only: { run: "echo original" } }, {}, "--paused");
    const page = await openRun(run);
    await getButton(await selectTask(page, "only"), "Restart…").click();
    const dialog = page.getByRole("dialog");
    await dialog.getByRole("textbox", { name: "Command" }).fill("echo edited");
    await callApi(`runs/${run}/restart`, { task: "only", command: "echo other" });
    await getButton(dialog, "Restart").click();
    await dialog.getByText("confirm again").waitFor();

    await dialog.getByRole("textbox", { name: "Command" }).fill("echo original");
    await getButton(dialog, "Restart").click();
    await dialog.waitFor({ state: "detached" });

    const { overrides } = await callApi(`runs/${run}`);
    assert.equal(overrides[0].command, "echo original");
  });

  test("a restart adds an input, and restores or reruns consumers", async () => {
    const run = await cluster.submitWorkflow({
      library: { run: "echo 1 > lib.a", outputs: ["lib.a"] },
      link: { run: "echo 2 > app", outputs: ["app"] },
      check: { run: "cat app > report", inputs: ["app"], outputs: ["report"] },
      idle: IDLE_TASK,
    });
    const page = await openRun(run);
    await getSection(page, "Task map").getByText("3 succeeded").waitFor();
    await getButton(page, "Pause").click();
    await waitForRunState(page, "frozen");
    await getButton(await selectTask(page, "link"), "Restart…").click();

    await page.getByLabel("Rerun consumers").check();
    await getSection(page, "2 tasks will rerun").getByText("check").waitFor();
    await page.getByLabel("Rerun consumers").uncheck();
    await getSection(page, "1 task will rerun only if an input changes")
      .getByText("check")
      .waitFor();
    await page.getByLabel("Inputs to add").fill("lib.a");
    await getButton(page.getByRole("dialog"), "Restart").click();

    await page.getByRole("row", { name: /check pending .*revalidation/ }).waitFor();
    await getSection(page, "Inputs").getByRole("link", { name: "library" }).click();
    await page.getByRole("heading", { name: "library" }).waitFor();
    await getButton(page, "Resume").click();
    await waitForRunState(page, "running");
    await getSection(page, "Task map").getByText("3 succeeded").waitFor();
    const taskPanel = await selectTask(page, "check");
    await taskPanel.getByRole("heading", { name: "check" }).waitFor();
    await taskPanel.getByText(/restored: .*identical/).waitFor();
    await cluster.runCommand("cancel", run);
  });

  test("disturbed attempts are explained", async () => {
    const run = await cluster.submitWorkflow({
      watcher: { run: "echo ready $FREEZEFRAME_ATTEMPT; sleep 600", on_pause: "rerun" },
    });
    const page = await openRun(run);
    await selectTask(page, "watcher");
    for (const attempt of [1, 2, 3]) {
      await getSection(page, "Log").getByText(`ready ${attempt}`).waitFor();
      await callApi(`runs/${run}/pause`, { timeout_ms: 30_000 });
      await callApi(`runs/${run}/resume`, {});
    }
    await getSection(page, "Disturbed attempts")
      .getByRole("row", { name: /watcher 3 .*on_pause/ })
      .waitFor();
    await getSection(page, "Log").getByText("ready 4").waitFor();
    await cluster.runCommand("cancel", run);
  });
}
