// The example chat in Chromium, with two people on two nodes, through a deploy.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { cp } from "node:fs/promises";
import { dirname, join } from "node:path";
import { after, test } from "node:test";
import { launch } from "./browser.js";
import { ROOT, startCluster, TORPOR } from "./cluster.js";

const browser = await launch();
const cluster = await startCluster();
after(() => Promise.all([browser.close(), cluster.stop()]));

const cwd = join(dirname(cluster.clusterFile), "../chat");
const [TORPOR_SERVER, TORPOR_TOKEN] = [`http://${cluster.nodes[0].control}`, cluster.token];
const deploy = () =>
  execFileSync(TORPOR, ["deploy", "--build"], { cwd, env: { TORPOR_SERVER, TORPOR_TOKEN } });

/** @param {number} node @param {string} name */
async function enter(node, name) {
  const page = await browser.newPage();
  page.setDefaultTimeout(60_000);
  const port = cluster.nodes[node].calls.split(":")[1];
  await page.goto(`http://chat.default.localhost:${port}/?name=${name}`);
  await page.getByText(`You are ${name}`).waitFor();
  return page;
}

test("two people talk, and a deploy disconnects neither", async () => {
  await cp(join(ROOT, "examples/chat"), cwd, { recursive: true });
  deploy();
  const [ann, bob] = [await enter(0, "ann"), await enter(1, "bob")];
  await ann.getByText("bob joined").waitFor();
  deploy();
  await bob.getByLabel("Message").fill("<b>né</b>");
  await bob.keyboard.press("Enter");
  await bob.getByText("bob: <b>né</b>").waitFor();
  await bob.close();
  await ann.getByText("bob left").waitFor();
  const lines = await ann.getByRole("listitem").allTextContents();
  assert.deepEqual(lines, ["bob joined", "bob: <b>né</b>", "bob left"]);
});
