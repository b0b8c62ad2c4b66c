// What each file of tests has: a browser, a cluster of its own, and a new tab for each test.
//
// Every test also fails on an error in the page, on a breach of its content security policy, on a
// request to another origin, and on a token in a URL.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { launch } from "./browser.js";
import { startCluster } from "./cluster.js";

/** @typedef {import("playwright-core").Page} Tab */

const WAIT_MS = 60_000;

const browser = await launch();
export const cluster = await startCluster();
after(() => Promise.all([browser.close(), cluster.stop()]));

/**
 * Runs a test in a new tab that was opened at `path` on the second node.
 * @param {string} name @param {string} path @param {(page: Tab) => Promise<void>} body
 * @param {import("playwright-core").BrowserContextOptions} options
 */
export function visit(name, path, body, options = {}) {
  test(name, async () => {
    // No browser trusts the certificate that a node has as a member.
    const origin = `${options.ignoreHTTPSErrors ? "https" : "http"}://${cluster.nodes[1].control}`;
    const context = await browser.newContext({ ...options, baseURL: `${origin}/console/` });
    context.setDefaultTimeout(WAIT_MS);
    const page = await context.newPage();
    /** @type {string[]} */
    const faults = [];
    page.on("pageerror", (error) => faults.push(String(error.stack)));
    page.on(
      "console",
      (it) =>
        it.type() === "error" && !it.text().startsWith("Failed to load") && faults.push(it.text()),
    );
    page.on(
      "request",
      (it) =>
        (!it.url().startsWith(origin) || it.url().includes("torpor_")) && faults.push(it.url()),
    );
    try {
      await page.goto(`/${path}`);
      await body(page);
      assert(!page.url().includes("torpor_"));
    } finally {
      await context.close();
      assert.deepEqual(faults, []);
    }
  });
}

/** @param {Tab} page */
export async function signIn(page, token = cluster.token) {
  await page.getByLabel("Token").fill(token);
  await page.keyboard.press("Enter");
}

/** Waits for a text inside the card or the figure with that name. @param {Tab} page @param {string} name @param {string | RegExp} text */
export const shows = (page, name, text) =>
  page.getByLabel(name, { exact: true }).filter({ hasText: text }).first().waitFor();

/** Answers a read of a log as nodes do that have dropped the lines with this word. Each tells of its gap once.
 * @param {import("playwright-core").Route} route @param {string} word @param {Set<string>} told */
export async function dropLines(route, word, told) {
  const response = await route.fetch();
  /** @type {{items: {node: string, text: string}[], gaps: object[]}} */
  const json = await response.json();
  for (const { node } of json.items.filter((it) => it.text.startsWith(word)))
    if (told.size < told.add(node).size) json.gaps.push({ node, cause: "overflow" });
  json.items = json.items.filter((it) => !it.text.startsWith(word));
  await route.fulfill({ response, json });
}
