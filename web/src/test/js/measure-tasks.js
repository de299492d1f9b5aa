// Prints the milliseconds from navigation until the task table is painted.
// Usage: node measure-tasks.js URL, with the URL that `freezeframe ui RUN` prints.
import { launchBrowser } from "./browser.js";

const browser = await launchBrowser();
const page = await browser.newPage({ viewport: { width: 1440, height: 900 } });
await page.addInitScript(() => sessionStorage.setItem("tab", "Tasks"));
await page.goto(process.argv[2]);
await page.waitForFunction(() => document.querySelector("[role=tabpanel] td"));
const durationMs = await page.evaluate(
  () =>
    new Promise((resolve) =>
      requestAnimationFrame(() => setTimeout(() => resolve(performance.now()))),
    ),
);
console.log(Math.round(durationMs));
await browser.close();
