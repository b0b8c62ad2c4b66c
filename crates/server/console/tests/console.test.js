// The console in Chromium, against three real nodes. The last test kills two of them.

import assert from "node:assert/strict";
import { cluster, shows, signIn, visit } from "./suite.js";

const MARKUP = `<img src=x onerror="document.title='run'"><b>bold</b>`;

const { api, call, deploy } = cluster;

await deploy("acme", "shop", { variables: { note: MARKUP } });
await deploy("rival", "plans");
for (let number = 10; number < 40; number++) await deploy("many", `s${number}`);
for (let number = 0; number < 12; number++) {
  assert.equal((await call(number % 3, "shop.acme", "echo")).status, 200);
  assert.equal((await call(number % 3, "absent.rival", "echo")).status, 404);
}
assert.equal((await call(2, "plans.rival", "trap")).status, 502);

/** @param {string} service */
const current = (service) => api("GET", `tenants/acme/services/${service}`);

visit("a bad token is explained, and a cluster file signs in", "", async (page) => {
  assert(cluster.said.includes(`http://${cluster.nodes[0].control}/console/`));
  await signIn(page, "hunter2");
  await page.getByText("That is no whole token").waitFor();
  await signIn(page, `torpor_${"0".repeat(64)}`);
  await page.getByText("not one of this cluster").waitFor();
  await page.locator("[type=file]").setInputFiles(cluster.clusterFile);
  await page.getByRole("heading", { name: "Overview" }).waitFor();
  await page.getByRole("button", { name: "Sign out" }).click();
  await page.reload();
  await page.getByLabel("Token").waitFor();
});

visit(
  "one node shows the calls that all answered before the page was opened",
  "#/?span=5m",
  async (page) => {
    await signIn(page);
    await shows(page, "Calls", "25 in 5 min");
    await shows(page, "Succeeded", "48.0%");
    await shows(page, "Nodes", "3 of 3");
    await shows(page, "Busy cells", "of 48");
    await shows(page, "Refusals and failures", /guest_trapped.*service_not_found/);
    await shows(page, "Busiest tenants", /rival.*0%acme.*100%/);
    await shows(page, "Shards", /\d+ healthy/);
    for (const chart of ["Warm overhead", "Wake overhead"]) {
      assert.match(
        (await page
          .getByRole("region", { name: chart })
          .locator("path")
          .first()
          .getAttribute("d")) ?? "",
        /^M\d/,
      );
    }
    await page.getByRole("link", { name: "1h" }).click();
    await shows(page, "Calls", "in 60 min");
  },
);

visit("a tenant sees only its own, until its token is revoked", "", async (page) => {
  const { token, id } = await api("POST", "tenants/acme/tokens");
  await signIn(page, token);
  await shows(page, "Services", "shop");
  await shows(page, "Calls", "12 in 5 min");
  await shows(page, "Holdings and usage", "Services1");
  assert.doesNotMatch(await page.locator("body").innerText(), /rival|Nodes|service_not_found/);
  for (const path of ["#/nodes", "#/tenants/rival/services/plans"]) {
    await page.goto(path);
    await page.getByText("It shows only the tenant acme").waitFor();
  }
  await page.goto("#/tenants/acme/services/shop");
  await shows(page, "Generations", "Current");
  await api("DELETE", `tenants/acme/tokens/${id}`);
  await page.getByText("no longer takes that token").waitFor();
});

visit(
  "variables and log lines stay text, and the log is followed",
  "#/tenants/acme/services/shop",
  async (page) => {
    await call(0, "shop.acme", `print\n${MARKUP}\n`);
    await signIn(page);
    await shows(page, "Generation 1", MARKUP);
    await shows(page, "Lines", MARKUP);
    await call(2, "shop.acme", "complain\n\u202eright\x1b[2J\n");
    await shows(page, "Lines", "\\u{202e}right\\u{1b}[2J");
    assert.equal(await page.locator(".log").count(), 2);
    assert.equal(await page.locator("main img, main b").count(), 0);
    await page.getByLabel("Filter the lines").fill("BOLD");
    assert.equal(await page.locator(".log:visible").count(), 1);
    const policy = (await page.request.get("./")).headers()["content-security-policy"];
    assert.match(policy, /default-src 'none'; script-src 'self';.*require-trusted-types-for/);
  },
);

visit(
  "a rollback is confirmed, happens once, and undoes no unseen change",
  "#/tenants/acme/services/till",
  async (page) => {
    for (const price of ["one", "two"])
      await deploy("acme", "till", { variables: { price }, secrets: { KEY: price } });
    await signIn(page);
    const dialog = page.getByRole("dialog");
    const begin = (/** @type {number} */ to) =>
      page.getByRole("button", { name: `Roll back to generation ${to}` }).press("Enter");
    await begin(1);
    assert.match(await dialog.innerText(), /Variable price\s+two\s+one.*old secrets \(KEY\)/s);
    await page.keyboard.press("Enter");
    await dialog.waitFor({ state: "detached" });
    assert.equal((await current("till")).generation, 2);

    await begin(1);
    await page.route("**/generations", (route) => route.fetch().then(() => route.abort()), {
      times: 1,
    });
    await dialog.getByRole("button", { name: "Roll back" }).click();
    await dialog.getByText("may have been made").waitFor();
    await dialog.getByRole("button", { name: "Try again" }).click();
    await page.getByText("Generation 3 now takes the calls").waitFor();
    await shows(page, "Generations", "Rollback to 1");
    assert.equal((await call(2, "till.acme", "env price")).body, "one");
    assert.equal((await call(2, "till.acme", "env KEY")).body, "two");

    await begin(2);
    await deploy("acme", "till", { variables: { price: "four" } });
    await dialog.getByRole("button", { name: "Roll back" }).click();
    await dialog.getByText("has changed since generation 3").waitFor();
    assert.equal((await current("till")).generation, 4);

    await page.keyboard.press("Escape");
    await api("DELETE", "tenants/acme/services/till");
    await shows(page, "Generations", "Deleted");
    await begin(2);
    await dialog.getByRole("button", { name: "Roll back" }).click();
    await page.getByText("Generation 6 now takes the calls").waitFor();

    await api("DELETE", "tenants/acme/services/till/secrets/KEY");
    await shows(page, "Generations", "Secret");
    await begin(1);
    await dialog.getByRole("button", { name: "Roll back" }).click();
    await page.getByText("now lacks: KEY").waitFor();
    await page.getByRole("button", { name: "Roll back to generation 7" }).waitFor();
    await begin(1);
    await dialog.getByLabel("old secrets").check();
    await dialog.getByRole("button", { name: "Roll back" }).click();
    await page.getByText("Generation 9 now takes the calls").waitFor();
    assert.equal((await call(2, "till.acme", "env KEY")).body, "one");
  },
);

visit("lists are paged, and the keyboard jumps to any name", "#/tenants/many", async (page) => {
  /** @type {string[]} */
  const asked = [];
  page.on("request", (it) => asked.push(new URL(it.url()).pathname));
  await signIn(page);
  await shows(page, "Services", "s29");
  await page.getByRole("link", { name: "Next page" }).click();
  await shows(page, "Services", "s39");
  await page.reload();
  await shows(page, "Services", "s39");
  assert.equal(await page.getByLabel("Services").locator("tbody tr").count(), 10);
  assert(!asked.includes("/v1/tenants/many"), "a large tenant is not counted unasked");
  await page.getByRole("button", { name: "Count services" }).click();
  await shows(page, "Holdings and usage", "Services30");

  await page.keyboard.press("/");
  await page.keyboard.type("Many/s3");
  await page.locator("option[value='many/s30']").waitFor({ state: "attached" });
  await page.keyboard.type("9\n");
  await page.getByRole("heading", { name: "s39" }).waitFor();
  await shows(page, "Logs", "Nothing printed");
  await page.keyboard.type("/many/absent\n");
  await page
    .getByRole("alert")
    .filter({ hasText: /no.* service/ })
    .waitFor();
  await page.goto("#/tenants/..%2Fcluster");
  await page.getByRole("heading", { name: "No such page" }).waitFor();
});

visit(
  "every page fits a phone, in dark and in light",
  "",
  async (page) => {
    await deploy("acme", "x".repeat(63), { variables: { long: "y".repeat(500) } });
    await signIn(page);
    for (const [path, title] of [
      ["", "Busiest tenants"],
      ["nodes", "3 members"],
      ["shards", "the root"],
      ["tenants", "By name"],
      ["tenants/acme", "Holdings"],
      [`tenants/acme/services/${"x".repeat(63)}`, "Logs"],
    ]) {
      await page.goto(`#/${path}`);
      await page.getByRole("heading", { name: title }).waitFor();
      await page.locator(".loading").first().waitFor({ state: "detached" });
      assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 360, path);
    }
    const ground = () =>
      page.evaluate(() => getComputedStyle(document.documentElement).backgroundColor);
    assert.equal(await ground(), "rgb(13, 15, 23)");
    await page.getByLabel("Switch between light and dark").click();
    await page.reload();
    assert.equal(await ground(), "rgb(245, 246, 250)");
  },
  { viewport: { width: 360, height: 740 }, colorScheme: "dark" },
);

visit("a dead node is marked, and so is a page whose own node died", "", async (page) => {
  await signIn(page);
  await shows(page, "Nodes", "3 of 3");
  process.kill(cluster.nodes[2].pid, "SIGKILL");
  await page.getByText("No answer from n3").waitFor();
  await shows(page, "Nodes", "2 of 3");
  await shows(page, "Nodes", "n3No answer");
  await shows(page, "Shards", "with a replica down");
  process.kill(cluster.nodes[1].pid, "SIGKILL");
  await page
    .getByText(/does not answer.*last known/)
    .first()
    .waitFor();
  await shows(page, "Nodes", "2 of 3");
});
