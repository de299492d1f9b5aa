// Logs, paging, filters, narrow windows and the timeline.
import assert from "node:assert/strict";
import { test } from "node:test";
import {
  callApi,
  cluster,
  createTasks,
  getButton,
  getSection,
  IDLE_TASK,
  openRun,
  openTab,
  selectTask,
  waitForRunState,
} from "./fixture.js";

/**
 * Visits the last page and then the one before it.
 * @param {import("playwright-core").Locator} scope
 * @param {number} total between 101 and 150
 */
async function pageBackwards(scope, total) {
  await scope.getByText(`1 to 50 of ${total}`).waitFor();
  await getButton(scope, "Last").click();
  await scope.getByText(`101 to ${total} of ${total}`).waitFor();
  await getButton(scope, "Previous").click();
  await scope.getByText(`51 to 100 of ${total}`).waitFor();
}

export function registerDisplayTests() {
  test("a click selects its task although the run is resumed before the release", async () => {
    const run = await cluster.submitWorkflow(createTasks("idle", 2, IDLE_TASK), {}, "--paused");
    const page = await openRun(run);
    await waitForRunState(page, "frozen");
    await page.getByRole("tabpanel").getByRole("link", { name: "idle0" }).hover();

    await page.mouse.down();
    await callApi(`runs/${run}/resume`, {});
    // The page requests a status only after it has processed the previous one.
    for (let count = 0; count < 3; count++) {
      await page.waitForRequest((request) => new URL(request.url()).pathname.endsWith(run));
    }
    await page.mouse.up();

    await page.getByRole("heading", { name: "idle0" }).waitFor();
    await waitForRunState(page, "running");
    await cluster.runCommand("cancel", run);
  });

  test("a log has colors and carriage returns, and stays still while it is read", async () => {
    const run = await cluster.submitWorkflow({
      compile: {
        run: String.raw`printf '10%% done\r\033[K100%%\r\n\033[01;31m\033[Kerror:\033[m\033[K \033]8;;file:///manual\007-Wall\033]8;;\007 \033[38;2;0;0;0;8mvisible'`,
      },
      stream: { run: "i=0; while :; do seq $i $((i + 4999)); i=$((i + 5000)); sleep 0.2; done" },
    });
    const page = await openRun(run);
    const log = getSection(page, "Log").locator("pre");
    await selectTask(page, "compile");
    const error = log.getByText("error:", { exact: true });
    assert.match(await error.evaluate(({ style }) => style.cssText), /bold.*color/);
    assert.equal(await log.textContent(), "100%\nerror: -Wall visible");

    await selectTask(page, "stream");
    await page.getByText("bytes are omitted").waitFor();
    const shownText = await log.evaluate((block) => {
      block.scrollTop = 500;
      return block.textContent;
    });
    await page.waitForFunction(
      (length) => Number(document.querySelector("aside pre")?.textContent.length) > length,
      shownText.length,
    );
    assert.ok((await log.textContent())?.startsWith(shownText));
    assert.equal(await log.evaluate((block) => block.scrollTop), 500);
    await getButton(page, "Follow the end").click();
    await getButton(page, "Follow the end").waitFor({ state: "detached" });
    await cluster.runCommand("cancel", run);
  });

  test("channels, messages, neighbors and history page in both directions", async () => {
    const script = `import freezeframe
task = freezeframe.connect()
for number in range(1, 131):
    task.send("receiver/0", f"a  {number}\\n  b".encode())
task.safepoint("sent")`;
    const receivers = createTasks("receiver/", 120, {
      ...IDLE_TASK,
      resources: { labels: { gpu: "absent" } },
    });
    const sender = {
      run: "python3 send.py",
      inputs: ["send.py"],
      sends_to: Object.keys(receivers),
    };
    const run = await cluster.submitWorkflow(
      { sender, ...receivers },
      { "send.py": script },
      "--paused",
    );
    for (let count = 0; count < 100; count++) {
      await callApi(`runs/${run}/restart`, { task: "receiver/1", env: { COUNT: String(count) } });
    }
    await callApi(`runs/${run}/step`, { task: "sender" });
    const page = await openRun(run);

    await selectTask(page, "sender");
    await pageBackwards(getSection(page, "Sends to"), 120);
    await getSection(page, "Sends to").getByText("receiver/50").waitFor();
    await pageBackwards(await openTab(page, "History"), 103);
    const channels = await openTab(page, "Channels");
    await pageBackwards(channels, 120);
    await getButton(channels, "First").click();
    await getButton(channels, "Messages").first().click();
    await pageBackwards(channels, 130);
    assert.equal(await channels.locator(".payload").first().innerText(), "a  51\n  b");
    await cluster.runCommand("cancel", run);
  });

  test("filters survive a reload, a list shrinks to its last page, and narrow windows work", async () => {
    const blockedTask = "link/a-task-with-a-long-name";
    const run = await cluster.submitWorkflow(
      {
        ...createTasks("compile/", 55, { run: "true" }),
        [blockedTask]: { run: "true", resources: { labels: { gpu: "absent" } } },
      },
      {},
      "--paused",
    );
    const page = await openRun(run);
    const table = page.getByRole("tabpanel");
    await page.getByLabel("Filter runs").fill(`${run} RELEASE`);
    await page.getByLabel("Filter tasks").fill("c*/5?");
    await page.getByLabel("State", { exact: true }).selectOption("pending");
    await page.reload();
    await table.getByText("compile/54").waitFor();
    assert.equal(await table.getByRole("link").count(), 5);
    assert.match(
      await page.getByRole("navigation").getByRole("link").innerText(),
      /\d\d:\d\d.* · 0 ms/,
    );

    await page.getByLabel("Filter tasks").clear();
    await getButton(table, "Next").click();
    await table.getByText("51 to 56 of 56").waitFor();
    await getButton(page, "Resume").click();
    await getSection(page, "Task map").getByText("55 succeeded").waitFor();
    await table.getByText("compile/").first().waitFor({ state: "detached" });

    for (const width of [1024, 700]) {
      await page.setViewportSize({ width, height: 768 });
      const linkBounds = await table.getByRole("link", { name: blockedTask }).boundingBox();
      assert.ok(linkBounds && linkBounds.width > 150, `the ID is ${linkBounds?.width} px wide`);
      const bounds = await getButton(await selectTask(page, blockedTask), "Restart…").boundingBox();
      assert.ok(bounds && bounds.y > 0 && bounds.y + bounds.height < 768, `y is ${bounds?.y}`);
      assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), width);
      await page.getByRole("link", { name: "Close" }).click();
    }
  });

  test("the timeline shows the critical path, live and afterwards", async () => {
    const run = await cluster.submitWorkflow(
      {
        short: { run: "true" },
        long: { run: "sleep 1" },
        link: { run: "true", needs: ["short", "long"] },
      },
      {},
      "--paused",
    );
    const page = await openRun(run);
    const timeline = await openTab(page, "Timeline");
    await timeline.getByText("Sum of 0 attempts").waitFor();
    await callApi(`runs/${run}/step`, { task: "short" });
    await callApi(`runs/${run}/resume`, {});
    await waitForRunState(page, "succeeded");
    const path = getSection(page, "Critical path");
    await path.getByRole("row", { name: /link succeeded/ }).waitFor();
    assert.deepEqual(await path.getByRole("link").allTextContents(), ["long", "link"]);

    const canvas = timeline.locator("canvas");
    await canvas.hover({ position: { x: 120, y: 30 } });
    await timeline.getByRole("tooltip").getByText("long").waitFor();
    await canvas.dragTo(canvas, {
      sourcePosition: { x: 100, y: 30 },
      targetPosition: { x: 140, y: 30 },
    });
    await canvas.click({ position: { x: 1100, y: 30 } });
    await page.getByRole("heading", { name: "long" }).waitFor();
    await getButton(page, "Zoom out").click();
    const [download] = await Promise.all([
      page.waitForEvent("download"),
      page.getByText("Download for Perfetto").click(),
    ]);
    assert.equal(await download.failure(), null);

    await getButton(page, "Profile the machines").click();
    await getSection(page, "Machines done")
      .getByRole("row", { name: /\(all\) 3/ })
      .waitFor();
    await getSection(page, "Until 90% were done").getByText("Withheld by the host").waitFor();
    await getSection(page, "Last machines").getByRole("link", { name: "link" }).waitFor();
  });
}
