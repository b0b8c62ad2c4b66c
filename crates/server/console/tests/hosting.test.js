// Custom domains, jobs, rollbacks, searches of the log, and what the operator does to a tenant.

import assert from "node:assert/strict";
import { cluster, dropLines, shows, signIn, visit } from "./suite.js";

const SHOP = "tenants/acme/services/shop";

/** @param {import("playwright-core").Page} page @param {string} name */
const answer = (page, name) => page.getByRole("dialog").getByRole("button", { name }).click();

await cluster.deploy("acme", "shop");
await cluster.api("PUT", `${SHOP}/domains/www.shop.example`, {});

visit("a domain shows with its service and among the changes", "#/tenants/acme", async (page) => {
  await signIn(page, (await cluster.api("POST", "tenants/acme/tokens")).token);
  await shows(page, "Latest changes", "Add domain shop www.shop.example");
  await page.getByRole("link", { name: "shop", exact: true }).first().click();
  await shows(page, "Domains", "www.shop.exampleNone of its own");
});

visit(
  "an expired certificate is marked, and an authority's words stay text",
  `#/${SHOP}`,
  async (page) => {
    const error = "<b>refused</b>";
    const tls = { certificate: { source: "acme", expires_unix_ms: 1 }, order: { error } };
    await page.route("**/domains?*", (route) =>
      route.fulfill({ json: { items: [{ host: "a.example", tls }], next: null } }),
    );
    await signIn(page);
    await shows(page, "Domains", new RegExp(`Expired .*1970.*${error}`));
    assert.equal(await page.locator("main b").count(), 0);
  },
);

visit("a dead job is shown, retried and deleted", "#/tenants/acme/services/mail", async (page) => {
  await cluster.deploy("acme", "mail", { jobs: { attempts: 1 } });
  const job = { path: "/a?b", body: "trap\n<b>" };
  await cluster.api("POST", "tenants/acme/services/mail/jobs", job);
  await signIn(page);
  const press = (/** @type {string} */ deed) =>
    page.getByRole("button", { name: new RegExp(`^${deed} job`) }).click();
  await shows(page, "Jobs", /Dead1.*POST \/a1 of 1.*guest_trapped/);
  await press("Show");
  await page
    .getByRole("dialog")
    .getByText(/trap.*<b>/)
    .waitFor();
  await answer(page, "Close");
  await press("Retry");
  await answer(page, "Retry");
  await shows(page, "Jobs", "2 of 2");
  await press("Delete");
  await answer(page, "Delete");
  await shows(page, "Jobs", /is deleted.*Dead0No job is dead/);
});

visit("a double click changes only its own job", "#/tenants/acme/services/bulk", async (page) => {
  await cluster.deploy("acme", "bulk", { jobs: { attempts: 1 } });
  const path = "tenants/acme/services/bulk/jobs";
  for (let count = 0; count < 12; count++)
    await cluster.api("POST", path, { path: "/a", body: `trap\n${"x".repeat(300)}` });
  await signIn(page);
  await shows(page, "Jobs", "Dead12");
  const all = async () => /** @type {Job[]} */ ((await cluster.api("GET", path)).items);
  const ids = (await all()).map((it) => it.id);
  for (const [deed, id, done] of [
    ["Delete", ids[5], "deleted"],
    ["Retry", ids[8], "retried"],
  ]) {
    await page.getByRole("button", { name: `${deed} job ${id}` }).dblclick({ delay: 80 });
    await page.getByRole("dialog").getByRole("button", { name: deed }).dblclick({ delay: 80 });
    await shows(page, "Jobs", `${id} is ${done}`);
    await page.keyboard.press("Escape");
  }
  await shows(page, "Jobs", /Dead11.*2 of 2/);
  const changed = (await all()).filter((it) => it.state !== "dead" || it.attempts > 1);
  assert.deepEqual(changed.map((it) => it.id).sort(), [ids[5], ids[8]].sort());

  await cluster.deploy("acme", "bulk");
  await shows(page, "Jobs", /has no \[jobs\].*Dead11/);
});

visit("a rollback shows each change of a route", "#/tenants/acme/services/site", async (page) => {
  await cluster.deploy("acme", "site", { websockets: true }, "probe");
  await cluster.deploy("acme", "site");
  await page.route("**/site/generations?*", async (route) => {
    const json = await (await route.fetch()).json();
    for (const { release, generation } of json.items) {
      const files = { prefix: "/", files: "sha256:0123456789ab", index: "index.html", headers: {} };
      release.stable.routes.push({ ...files, component_first: [`/${generation}`] });
    }
    await route.fulfill({ json });
  });
  await signIn(page);
  await page.getByRole("button", { name: "Roll back to generation 1" }).click();
  const text = await page.getByRole("dialog").innerText();
  assert.match(text, /Route \/.*component first.*Websockets/s);
});

visit("a held service is marked", "#/tenants/acme", async (page) => {
  await cluster.deploy("acme", "dig");
  await cluster.api("PUT", "tenants/acme/services/dig/hold");
  await signIn(page);
  await page.getByText("dig (on hold)").getByRole("link").click();
  await shows(page, "Generations", "On hold");
  assert.equal(await page.getByRole("button", { name: /^Roll back/ }).count(), 0);
});

visit("a search tells of what it lacks", "#/tenants/acme/services/loud", async (page) => {
  await cluster.deploy("acme", "loud");
  await cluster.call(1, "loud.acme", "print\nneedle early\n");
  for (let count = 0; count < 25; count++)
    await cluster.call(0, "loud.acme", `print\n${`${"x".repeat(6000)}\n`.repeat(10)}`);
  await page.route("**/logs?*since_unix_ms*", (route) => dropLines(route, "xx", new Set()));
  await signIn(page);
  await shows(page, "Logs", "Some earlier lines are left out");
  await page.getByLabel("Follow").uncheck();
  await cluster.call(0, "loud.acme", "print\nneedle late\n");
  await page.getByLabel("Filter the lines").fill("needle");
  await shows(page, "Logs", /missing from the search.*needle early.*needle late/);
});

visit("a tenant's page follows its suspension and its plan", "#/tenants/acme", async (page) => {
  await signIn(page);
  await shows(page, "Holdings and usage", "StateActive");
  await cluster.api("PUT", "tenants/acme", { calls_per_second: 50 });
  await cluster.api("POST", "tenants/acme/suspend");
  await shows(page, "Holdings and usage", /StateSuspended.*Calls per secondup to 50/);
  await shows(page, "Latest changes", "Suspend tenant");
  assert.equal((await cluster.call(0, "shop.acme", "echo")).status, 403);
  await shows(page, "Refusals and failures", "tenant_suspended");
});
