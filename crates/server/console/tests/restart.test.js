// A gap that a real node reports reaches the page.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { setTimeout } from "node:timers/promises";
import { cluster, shows, signIn, visit } from "./suite.js";

const { call, deploy, nodes } = cluster;

/** @param {number} node */
const isReady = (node) =>
  fetch(`http://${nodes[node].control}/readyz`).then(
    (it) => it.ok,
    () => false,
  );

visit("a log shows where its node was killed", "#/tenants/a/services/cut", async (page) => {
  await deploy("a", "cut");
  assert.equal((await call(0, "cut.a", "print\nbefore")).status, 200);
  await signIn(page);
  await shows(page, "Lines", "before");
  process.kill(nodes[2].pid, "SIGKILL");
  await shows(page, "Logs", "No answer from n3");
  const [program, ...flags] = nodes[2].command;
  const node = spawn(program, flags, { stdio: "ignore" });
  const exited = once(node, "exit");
  try {
    while (!(await isReady(2))) {
      assert.equal(node.exitCode, null);
      await setTimeout(50);
    }
    await shows(page, "Lines", /before.*Lines from n3 may be missing here: it has restarted/);
  } finally {
    node.kill("SIGKILL");
    await exited;
  }
});
