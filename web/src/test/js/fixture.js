// The cluster and the browser that all tests share.
/** @import { Browser, BrowserContext, Page } from "playwright-core" */
import assert from "node:assert/strict";
import { join } from "node:path";
import { after, afterEach, before, beforeEach } from "node:test";
import { launchBrowser } from "./browser.js";
import { LocalCluster } from "./local-cluster.js";

const TIMEOUT_MS = 60_000;
export const IDLE_TASK = { run: "sleep 600" };

export const cluster = new LocalCluster();
export let pageUrl = "";
/** @type {Browser} */
let browser;
/** @type {BrowserContext} */
let browserContext;
/** @type {string[]} */
let pageProblems = [];

export function registerHooks() {
  before(async () => {
    await cluster.start();
    pageUrl = (await cluster.startUi()).url;
    browser = await launchBrowser();
  });

  after(async () => {
    await browser?.close();
    await cluster.stop();
  });

  beforeEach(async () => {
    pageProblems = [];
    browserContext = await browser.newContext({ viewport: { width: 1440, height: 900 } });
  });

  afterEach(async () => {
    await browserContext.close();
    assert.deepEqual(pageProblems, []);
  });
}

/** Sends a GET, or a POST of `fields`, which is quicker than starting the CLI. @param {string} path @param {object} [fields] */
export async function callApi(path, fields) {
  const response = await fetch(
    new URL(`../v1/${path}`, pageUrl),
    fields && { method: "POST", body: JSON.stringify(fields) },
  );
  const text = await response.text();
  assert.ok(response.ok, text);
  return JSON.parse(text);
}

/** @param {string} name @param {string} role @returns {Promise<string>} the user's page URL */
export async function startUiAsUser(name, role) {
  const configPath = join(cluster.directory, `${name}.json`);
  await cluster.runCommand("token", "create", name, "--role", role, "--output", configPath);
  return (await cluster.startUi("--config", configPath)).url;
}

/** @param {string} prefix @param {number} count @param {object} task */
export function createTasks(prefix, count, task) {
  return Object.fromEntries(
    Array.from({ length: count }, (_, index) => [`${prefix}${index}`, task]),
  );
}

/** @param {Page} page @param {string | RegExp} text */
export function waitForNotice(page, text) {
  return page.locator("#notices").getByText(text).waitFor();
}

/** @param {Page} page @param {string} name */
export async function selectTask(page, name) {
  await page.getByRole("tabpanel").getByRole("link", { name, exact: true }).click();
  return page.getByRole("complementary");
}

/** Opens a window. All windows of a test share the browser's connections. @param {string} run */
export async function openRun(run, url = pageUrl) {
  const page = await browserContext.newPage();
  page.setDefaultTimeout(TIMEOUT_MS);
  page.on("pageerror", (error) => pageProblems.push(String(error.stack)));
  page.on(
    "console",
    (message) =>
      message.text().includes("Content Security Policy") && pageProblems.push(message.text()),
  );
  page.on(
    "request",
    (request) =>
      request.url().startsWith(new URL("..", url).href) ||
      pageProblems.push(`requested ${request.url()}`),
  );
  await page.goto(`${url}#run=${run}`);
  return page;
}

/** @param {Page | import("playwright-core").Locator} scope @param {string} name */
export function getButton(scope, name) {
  return scope.getByRole("button", { name, exact: true });
}

/** @param {Page} page @param {string} name */
export function getSection(page, name) {
  return page.getByRole("region", { name, exact: true });
}

/** @param {Page} page @param {string} name */
export async function openTab(page, name) {
  await page.getByRole("tab", { name }).click();
  return page.getByRole("tabpanel");
}

/** @param {Page} page @param {string} state */
export function waitForRunState(page, state) {
  return page.getByLabel("Run", { exact: true }).getByText(state, { exact: true }).waitFor();
}
