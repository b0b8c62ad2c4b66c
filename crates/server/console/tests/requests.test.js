// A failing canary and slow calls, from the overview down to one call's record.

import assert from "node:assert/strict";
import { cluster, shows, signIn, visit } from "./suite.js";

const MARKUP = "/status/500/&lt;b&gt;'x'";

/** Sends it again after a refusal, which a busy machine may give. @param {string} name @param {string} path */
async function call(name, path, command = "echo") {
  for (;;) {
    const answer = await cluster.call(0, name, command, path);
    if (!answer.headers["retry-after"]) return answer;
  }
}

await cluster.deploy("acme", "shop");
await cluster.deploy("acme", "shop", { canary: 20 }, "probe");
await cluster.deploy("calm", "slow");
const slow = await call("slow.calm", "/report", "after 2000\nprint\nlate\n");
const answers = [];
for (let number = 0; number < 200; number++) answers.push(await call("shop.acme", MARKUP));
const failed = answers.filter((it) => it.status === 500);

visit("the overview leads to a failing canary, and to its failed calls", "", async (page) => {
  await signIn(page);
  await shows(page, "Succeeded", /Succeeded[1-9]\d\.\d%/);
  await shows(page, "Refusals and failures", "guest_5xx");
  await shows(page, "Failing tenants", "acme");
  await page.getByLabel("Failing services").getByRole("link", { name: "acme/shop" }).click();
  await shows(page, "Calls by revision", `Canary500 × ${failed.length}`);
  await shows(page, "Calls by revision", `200 × ${200 - failed.length}`);

  const rows = page.getByRole("region", { name: "Requests" }).locator("tbody tr");
  await page.getByLabel("Which requests").selectOption("Failed");
  await rows.first().waitFor();
  assert.equal(await rows.locator(".badge.good").count(), 0);
  await page.getByLabel("Call ID").fill("12");
  await shows(page, "Requests", "16 hex digits");
  await page.getByLabel("Call ID").fill(failed[0].headers["torpor-call-id"]);
  await shows(page, "Requests", `POST ${MARKUP}500`);
  assert.equal(await rows.count(), 1);
});

visit("services are ranked by the measure that is chosen", "#/tenants/ranked", async (page) => {
  for (const [name, calls] of Object.entries({ few: 1, many: 4 })) {
    await cluster.deploy("ranked", name);
    for (let count = 0; count < calls; count++) await cluster.call(0, `${name}.ranked`, "print\n");
  }
  await signIn(page);
  await page.getByLabel("Rank services by").getByText("Calls").click();
  await shows(page, "Top services", /ranked\/many.*ranked\/few/s);
});

visit(
  "a call of two seconds shows as that, beside its log line",
  "#/tenants/calm",
  async (page) => {
    await signIn(page, (await cluster.api("POST", "tenants/calm/tokens")).token);
    await shows(page, "Call time", /p99 [\d.]+ s/);
    await page.getByRole("link", { name: "slow", exact: true }).first().click();
    await page.getByLabel("Which requests").selectOption("Over 1 s");
    await shows(page, "Requests", /POST \/report200.*\d s.*\d s–/);
    await page.getByLabel("Filter the lines").fill(slow.headers["torpor-call-id"]);
    await shows(page, "Lines", "late");
  },
);

visit("a record's path and detail stay text", "#/tenants/calm/services/slow", async (page) => {
  const text = `<img src=x onerror="document.title='run'"><b>bold</b>\u202e`;
  await page.route("**/requests?*", async (route) => {
    const json = await cluster.api("GET", "tenants/calm/services/slow/requests");
    await route.fulfill({
      json: { ...json, items: [{ ...json.items[0], path: text, detail: text }] },
    });
  });
  await signIn(page);
  await shows(page, "Requests", `${text.slice(0, -1)}\\u{202e}`.repeat(2));
  assert.equal(await page.locator("main img, main b").count(), 0);
  await page.unrouteAll({ behavior: "wait" });
});
