// Usage: node tests/timing.js CLUSTER_FILE TENANT SERVICE
// Times each page of a running cluster's console, from the change of address until all is drawn.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { launch } from "./browser.js";

const RUNS = 21;

const [file, tenant, service] = process.argv.slice(2);
const { token, nodes } = JSON.parse(await readFile(file, "utf8"));
const browser = await launch();
const page = await browser.newPage();
await page.goto(`http://${nodes[0].control}/console/#/nowhere`);
await page.getByLabel("Token").fill(token);
await page.keyboard.press("Enter");
await page.getByText("No such page").waitFor();

/** Runs in the page. @param {string} hash */
async function time(hash) {
  const start = performance.now();
  await new Promise((resolve) => ((onhashchange = resolve), (location.hash = hash)));
  do await new Promise(requestAnimationFrame);
  while (document.querySelector(".loading"));
  return performance.now() - start;
}

const paths = [
  "",
  "?span=1h",
  "nodes",
  "shards",
  "tenants",
  `tenants/${tenant}`,
  `tenants/${tenant}/services/${service}`,
];
for (const path of paths) {
  const times = [];
  for (let run = 0; run < RUNS; run++) {
    times.push(await page.evaluate(time, `#/${path}`));
    assert.deepEqual(await page.locator(".notice.bad").allInnerTexts(), []);
    await page.evaluate(time, "#/nowhere");
  }
  times.sort((a, b) => a - b);
  console.log(
    `#/${path}: median ${times[RUNS >> 1].toFixed(0)} ms, worst ${times[RUNS - 1].toFixed(0)} ms`,
  );
}
await browser.close();
