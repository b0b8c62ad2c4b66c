// Custom domains, and what the operator does to a tenant.

import assert from "node:assert/strict";
import { cluster, shows, signIn, visit } from "./suite.js";

const SHOP = "tenants/acme/services/shop";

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
  await shows(page, "Jobs", /Path\/a\?bBodytrap.*<b>/);
  await press("Retry");
  await shows(page, "Jobs", "2 of 2");
  await press("Delete");
  await press("Really delete");
  await shows(page, "Jobs", /is deleted.*Dead0No job is dead/);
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
