// What the page shows when `ui`, a worker or the leader fails.
import assert from "node:assert/strict";
import { test } from "node:test";
import {
  callApi,
  cluster,
  getButton,
  getSection,
  IDLE_TASK,
  openRun,
  selectTask,
  waitForNotice,
  waitForRunState,
} from "./fixture.js";

export function registerConnectionTests() {
  test("a stopped ui process causes a warning, and the page recovers", async () => {
    const run = await cluster.submitWorkflow({ quick: { run: "true" } }, {}, "--paused");
    const { url, uiProcess } = await cluster.startUi();
    const page = await openRun(run, url);
    await waitForRunState(page, "frozen");

    uiProcess.kill("SIGSTOP");
    await callApi(`runs/${run}/resume`, {});

    await getSection(page, "This view is out of date").waitFor({ timeout: 10_000 });
    assert.match(await page.title(), /unknown/);
    assert.ok(await getButton(page, "Resume").isDisabled());
    uiProcess.kill("SIGCONT");
    await waitForRunState(page, "succeeded");
    await waitForNotice(page, `${run}: Epoch 2: resume by admin`);

    await page.route("**/v1/**", (route) => route.abort());
    await page.reload();
    await page.getByText(`Cannot load ${run}`).waitFor();
    await page.unrouteAll();
    await waitForRunState(page, "succeeded");
  });

  test("eight windows leave a connection for a command", async () => {
    const run = await cluster.submitWorkflow({ quick: { run: "true" } }, {}, "--paused");
    const pages = await Promise.all(Array.from({ length: 8 }, () => openRun(run)));
    await Promise.all(pages.map((page) => waitForRunState(page, "frozen")));

    await getButton(pages[0], "Resume").click();

    await Promise.all(pages.map((page) => waitForRunState(page, "succeeded")));
  });

  test("the page stays live when the leader is killed", async () => {
    const run = await cluster.submitWorkflow({ idle: IDLE_TASK });
    const page = await openRun(run);
    await getSection(page, "Task map").getByText("1 running").waitFor();
    /** @type {{nodes: {leader: boolean, pid: number}[]}} */
    const { nodes } = await cluster.runCommand("nodes");

    process.kill(nodes.filter((node) => node.leader)[0].pid, "SIGKILL");
    await getButton(page, "Pause").click();

    await waitForRunState(page, "frozen");
    await getSection(page, "Task map").getByText("1 frozen").waitFor();
  });

  test("a frozen run shows a dead worker, and then its lost task", async () => {
    const run = await cluster.submitWorkflow({ idle: IDLE_TASK });
    const page = await openRun(run);
    await getSection(page, "Task map").getByText("1 running").waitFor();
    await getButton(page, "Pause").click();
    await page.getByRole("row", { name: /idle frozen/ }).waitFor();
    const panel = await selectTask(page, "idle");
    const [{ worker }] = (await callApi(`runs/${run}/tasks`)).tasks;
    /** @type {{nodes: {id: string, pid: number}[]}} */
    const { nodes } = await cluster.runCommand("nodes");

    process.kill(nodes.filter((node) => node.id === worker)[0].pid, "SIGKILL");

    await page.getByRole("cell", { name: `unreachable worker ${worker}` }).waitFor();
    await getSection(page, "Workers that do not answer").getByText(worker).waitFor();
    assert.ok(await getButton(panel, "Step").isDisabled());
    await cluster.start();
    await getSection(page, "1 task lost").waitFor();
    await getSection(page, "Task map").getByText("1 lost").waitFor();
    await page.getByRole("row", { name: /idle lost/ }).waitFor();
  });
}
