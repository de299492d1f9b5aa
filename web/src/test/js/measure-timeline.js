// Prints the time from navigation until the timeline is painted, for ten loads.
// Usage: node measure-timeline.js URL, with the URL that `freezeframe ui RUN` prints.
import { launchBrowser } from "./browser.js";

const LOAD_COUNT = 10;

const browser = await launchBrowser();
const page = await browser.newPage({ viewport: { width: 1440, height: 900 } });
await page.addInitScript(() => sessionStorage.setItem("tab", "Timeline"));
for (let index = 0; index < LOAD_COUNT; index++) {
  await (index === 0 ? page.goto(process.argv[2]) : page.reload());
  const summary = await page.waitForFunction(
    () => document.querySelector("[role=tabpanel]")?.textContent.match(/[\d,]+ attempts/)?.[0],
  );
  const durationMs = await page.evaluate(
    () =>
      new Promise((resolve) =>
        requestAnimationFrame(() => setTimeout(() => resolve(performance.now()))),
      ),
  );
  console.log(`${await summary.jsonValue()}: ${Math.round(durationMs)} ms`);
}
await browser.close();
