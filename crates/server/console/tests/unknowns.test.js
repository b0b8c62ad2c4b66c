// What is missing, stopped or gone never looks whole or good, and each refusal names its cause.

import assert from "node:assert/strict";
import { request } from "node:http";
import { cluster, dropLines, shows, signIn, visit } from "./suite.js";

const { api, call, deploy } = cluster;

/** @param {number} node @param {string} name @param {string} word */
async function print(node, name, word, length = 200) {
  const text = Array.from({ length }, (_, at) => `${word} ${at}.${"x".repeat(95)}\n`).join("");
  assert.equal((await call(node, name, `print\n${text}`)).status, 200);
}

visit("a gap stays marked while lines around it show", "#/tenants/a/services/gap", async (page) => {
  await deploy("a", "gap");
  await print(0, "gap.a", "first", 1);
  await signIn(page);
  await shows(page, "Lines", "first 0.");
  /** @type {import("playwright-core").Route} */
  const route = await new Promise((resolve) => page.route("**/logs?*", resolve, { times: 1 }));
  // The first node drops its oldest lines, and the second keeps those from the same time.
  for (let turn = 0; turn < 28; turn++)
    await print(turn % 2, "gap.a", turn % 2 ? "short" : turn < 10 ? "dropped" : "kept");
  await print(0, "gap.a", "last", 1);
  /** @type {Set<string>} */
  const told = new Set();
  await page.route("**/logs?*", (later) => dropLines(later, "dropped", told));
  await dropLines(route, "dropped", told);
  await shows(page, "Lines", "last 0.");
  await shows(page, "Logs", "earlier lines are left out");
  assert.match(await page.getByRole("log").innerText(), /short.*Lines from n1 may be missing/s);
});

visit("a filter finds lines that were never loaded", "#/tenants/a/services/old", async (page) => {
  await deploy("a", "old");
  const { headers } = await call(0, "old.a", "print\nneedle\n");
  for (let turn = 0; turn < 6; turn++) await print(0, "old.a", "hay");
  await signIn(page);
  await shows(page, "Logs", "earlier lines are left out");
  await page.getByLabel("Filter the lines").fill(headers["torpor-call-id"]);
  await shows(page, "Lines", "needle");
  await page.getByLabel("Filter the lines").fill("");
  assert.equal(await page.getByText("needle").count(), 0);
});

visit("a log has only its present owner's lines", "#/tenants/b/services/s", async (page) => {
  await deploy("b", "s");
  await print(0, "s.b", "former", 1);
  await signIn(page);
  await shows(page, "Lines", "former 0.");
  await api("DELETE", "tenants/b");
  await page.getByText("There is no tenant b").waitFor();
  await deploy("b", "s");
  await print(0, "s.b", "next", 1);
  await shows(page, "Lines", "next 0.");
  assert.equal(await page.locator(".log").count(), 1);
});

visit("a service whose clients give up is named", "#/tenants/c", async (page) => {
  await deploy("c", "hang");
  const options = { method: "POST", headers: { host: "hang.c.localhost" } };
  const leaving = request(`http://${cluster.nodes[0].calls}/`, options).end("sleep 25000");
  while ((await api("GET", "node")).cells.busy === 0);
  leaving.on("error", () => {}).destroy();
  await signIn(page);
  await page.getByLabel("Failing services").getByRole("link", { name: "c/hang" }).click();
  await page.getByLabel("Which requests").selectOption("Failed");
  await shows(page, "Requests", "499 hung up");
});

visit("rankings cover the chosen span, and records say if there are more", "", async (page) => {
  await deploy("a", "bad");
  for (let number = 0; number < 16; number++) await call(0, "bad.a", "trap");
  await signIn(page);
  const refresh = page.waitForResponse(/points=3&failing_seconds=900/);
  await page.getByRole("link", { name: "15m" }).click();
  assert((await refresh).ok());
  await shows(page, "Failing tenants", "15 min");
  await page.getByLabel("Failing services").getByRole("link", { name: "a/bad" }).click();
  await page.getByLabel("Which requests").selectOption("Failed");
  await shows(page, "Requests", "only the latest 15");
});

visit(
  "a suspension shows on every page of its tenant, over TLS too",
  "#/tenants/d?after=a",
  async (page) => {
    await deploy("d", "s");
    await api("POST", "tenants/d/suspend");
    await signIn(page);
    assert.match(page.url(), /^https:/);
    await page.getByText("The tenant d is suspended").waitFor();
    await page.goto("#/tenants/d/services/s");
    await shows(page, "Generations", "Suspended");
    await page.getByText("The tenant d is suspended").waitFor();
    await api("POST", "tenants/d/resume");
    await shows(page, "Generations", "Current");
  },
  { ignoreHTTPSErrors: true },
);

visit("a deleted service's domains are gone for good", "#/tenants/a/services/www", async (page) => {
  await deploy("a", "www");
  await api("PUT", "tenants/a/services/www/domains/a.example", {});
  await signIn(page);
  await shows(page, "Domains", "a.example");
  await api("DELETE", "tenants/a/services/www");
  await shows(page, "Generations", "Deleted");
  assert.equal(await page.getByText("a.example").count(), 0);
  await page.getByRole("button", { name: "Roll back to generation 1" }).click();
  await page.getByRole("dialog").getByText("domains do not come back").waitFor();
});

visit("another tenant's token starts at its own page", "#/tenants/e/services/s", async (page) => {
  const { token, id } = await api("POST", "tenants/e/tokens");
  await signIn(page, token);
  await page.getByText("Tenant e", { exact: true }).waitFor();
  await api("DELETE", `tenants/e/tokens/${id}`);
  await page.getByText("no longer takes that token").waitFor();
  await signIn(page, (await api("POST", "tenants/f/tokens")).token);
  await page.getByRole("heading", { name: "f", exact: true }).waitFor();
  assert.match(page.url(), /#\/tenants\/f$/);
});

visit("a tenant that does not exist has no dashboard", "#/tenants/nobody", async (page) => {
  await signIn(page);
  await page.getByText("There is no tenant nobody").first().waitFor();
  await page.getByRole("region", { name: "Latest changes" }).waitFor({ state: "hidden" });
});

visit("the token for metrics is called that", "", async (page) => {
  await signIn(page, (await api("GET", "cluster/metrics-token")).token);
  await page.getByText("That is the token for metrics").waitFor();
});

visit(
  "a rollback without the scope is not offered again",
  "#/tenants/g/services/s",
  async (page) => {
    for (const settings of [{}, {}]) await deploy("g", "s", settings);
    await signIn(page, (await api("POST", "tenants/g/tokens", { scopes: ["read"] })).token);
    await page.getByRole("button", { name: "Roll back to generation 1" }).click();
    const dialog = page.getByRole("dialog");
    await dialog.getByRole("button", { name: "Roll back" }).click();
    await dialog.getByText("lacks the scope deploy").waitFor();
    assert.deepEqual(await dialog.getByRole("button").allInnerTexts(), ["Close"]);
  },
);

visit(
  "a search finds a line though later ones are gone",
  "#/tenants/a/services/two",
  async (page) => {
    await deploy("a", "two");
    await print(0, "two.a", "error needle", 1);
    for (let turn = 0; turn < 6; turn++) await print(1, "two.a", "error hay");
    await signIn(page);
    await shows(page, "Logs", "earlier lines are left out");
    await page.getByLabel("Follow").uncheck();
    for (let turn = 0; turn < 16; turn++) await print(1, "two.a", "later");
    await page.getByLabel("Filter the lines").fill("error");
    await shows(page, "Lines", "needle");
  },
);

/** Opens the page while the third node is stopped. @param {import("playwright-core").Page} page */
async function openBesideSilentNode(page) {
  process.kill(cluster.nodes[2].pid, "SIGSTOP");
  try {
    await signIn(page);
    await shows(page, "Logs", "No answer from n3");
  } finally {
    process.kill(cluster.nodes[2].pid, "SIGCONT");
  }
  await page
    .getByLabel("Logs", { exact: true })
    .getByText("No answer from n3")
    .waitFor({ state: "detached" });
}

visit("a search beside late lines shows each once", "#/tenants/a/services/late", async (page) => {
  await deploy("a", "late");
  await print(2, "late.a", "hay early");
  for (let turn = 0; turn < 6; turn++) await print(turn % 2, "late.a", `hay ${turn}`);
  await openBesideSilentNode(page);
  await shows(page, "Lines", "hay early 0.");
  await page.getByLabel("Filter the lines").fill("hay");
  await shows(page, "Lines", "hay 0 0.");
  const texts = await page.locator(".log:visible .text").allTextContents();
  assert.deepEqual([texts.length, new Set(texts).size], [1400, 1400]);
  assert.match(texts[0], /^hay early 0\./);
});

visit("late lines push out no newer one", "#/tenants/a/services/full", async (page) => {
  await deploy("a", "full");
  const old = Array.from({ length: 200 }, (_, at) => `old ${at}.\n`).join("");
  for (let turn = 0; turn < 21; turn++) await call(2, "full.a", `print\n${old}`);
  await print(2, "full.a", "last", 1);
  await print(0, "full.a", "needle", 1);
  await openBesideSilentNode(page);
  await shows(page, "Lines", "last 0.");
  assert.match(String(await page.locator(".log .text").last().textContent()), /^needle 0\./);
  await page.getByLabel("Filter the lines").fill("needle");
  await page.getByText("Searching the earlier lines").waitFor({ state: "detached" });
  assert.equal(await page.locator(".log:visible").count(), 1);
});

visit("the tenant with the most refusals leads the lists of failures", "", async (page) => {
  for (let number = 0; number < 5; number++) {
    await deploy(`few${number}`, "s");
    await call(0, `s.few${number}`, "trap");
  }
  await deploy("many", "s");
  await api("POST", "tenants/many/suspend");
  for (let number = 0; number < 300; number++) await call(number % 3, "s.many", "echo");
  await signIn(page);
  await shows(page, "Failing tenants", /Callsmany/);
  await shows(page, "Failing services", /Callsmany\/s/);
});
