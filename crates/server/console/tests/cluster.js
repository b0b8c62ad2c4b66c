// A real cluster from `torpor up`, and a client that sets it up. TORPOR may name the binary.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { request } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { setTimeout } from "node:timers/promises";
import { fileURLToPath } from "node:url";

export const ROOT = fileURLToPath(new URL("../../../..", import.meta.url));
export const TORPOR = process.env.TORPOR ?? join(ROOT, "target/debug/torpor");

export async function startCluster() {
  const dir = await mkdtemp(join(tmpdir(), "torpor-console-"));
  const clusterFile = join(dir, "cluster/cluster.json");
  const flags = ["--data", join(dir, "cluster"), "--port", "0", "--cores", "1", "--cells", "16"];
  const up = spawn(TORPOR, ["up", ...flags], { stdio: ["ignore", "ignore", "pipe"] });
  const exited = once(up, "exit");
  process.once("exit", () => up.kill());
  let said = "";
  up.stderr.on("data", (chunk) => (said += chunk));
  while (!said.includes("The cluster is ready") || !existsSync(clusterFile)) {
    assert.equal(up.exitCode, null, said);
    await setTimeout(50);
  }
  /** @type {{token: string, nodes: {calls: string, control: string, pid: number, command: string[]}[]}} */
  const { token, nodes } = JSON.parse(await readFile(clusterFile, "utf8"));

  /** As the operator. @param {string} method @param {string} path @param {object} [body] @returns {Promise<any>} */
  async function api(method, path, body) {
    const answer = await fetch(`http://${nodes[0].control}/v1/${path}`, {
      method,
      headers: { authorization: `Bearer ${token}` },
      body: body instanceof Blob ? body : JSON.stringify(body),
    });
    const json = await answer.json();
    assert(answer.ok, `${method} ${path}: ${JSON.stringify(json)}`);
    return json;
  }

  /** Deploys a test guest. @param {string} tenant @param {string} service @param {object} settings */
  async function deploy(tenant, service, settings = {}, guest = "capable") {
    const code = await readFile(join(ROOT, `guests/${guest}.wasm`));
    const component = `sha256:${createHash("sha256").update(code).digest("hex")}`;
    const path = `tenants/${tenant}/services/${service}`;
    await api("PUT", `${path}/components/${component}`, new Blob([code]));
    await api("POST", `${path}/generations`, { component, ...settings });
  }

  /** @param {number} node @param {string} name `service.tenant` @param {string} command */
  async function call(node, name, command, path = "/") {
    const options = { method: "POST", path, headers: { host: `${name}.localhost` } };
    const [answer] = await once(
      request(`http://${nodes[node].calls}/`, options).end(command),
      "response",
    );
    return { status: answer.statusCode, headers: answer.headers, body: await text(answer) };
  }

  async function stop() {
    up.kill();
    await exited;
    await rm(dir, { recursive: true });
  }

  return { token, nodes, clusterFile, said, api, deploy, call, stop };
}
