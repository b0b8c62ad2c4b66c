// What the console shows is the signed-in user's to see, and is current or marked as old.

import assert from "node:assert/strict";
import { cluster, dropLines, shows, signIn, visit } from "./suite.js";

/** @typedef {import("playwright-core").Page} Tab */

const { api, call, deploy } = cluster;

await deploy("acme", "vault", { variables: { note: "for acme alone" } });
await deploy("rival", "plans");

/** @param {string} tenant @returns {Promise<string>} */
const tokenOf = async (tenant) => (await api("POST", `tenants/${tenant}/tokens`)).token;

/** @param {Tab} page @param {number} generation */
const rollBackTo = (page, generation) =>
  page.getByRole("button", { name: `Roll back to generation ${generation}` });

/** @param {Tab} page @param {string} name */
const press = (page, name) => page.getByRole("dialog").getByRole("button", { name }).click();

/** @param {string} service @param {object[]} settings Of each generation. */
async function generations(service, settings = [{}, {}]) {
  for (const it of settings) await deploy("acme", service, it);
}

/** Prints numbered lines, 200 with each call. @param {string} service @param {string} word @param {number} count */
async function print(service, word, count) {
  for (let first = 0; first < count; first += 200) {
    const length = Math.min(200, count - first);
    const text = Array.from({ length }, (_, at) => `${word} ${first + at}.\n`).join("");
    assert.equal((await call(0, `${service}.acme`, `print\n${text}`)).status, 200);
  }
}

visit("totals that may lack a node's history say so", "", async (page) => {
  await signIn(page);
  await shows(page, "Calls", /at least \d+ in 5 min/);
  await page.getByText("no history from before it started").waitFor();
});

visit("Back shows nothing of the tenant before", "#/tenants/acme/services/vault", async (page) => {
  await signIn(page, await tokenOf("acme"));
  await shows(page, "Generation 1", "for acme alone");
  await page.evaluate(() =>
    addEventListener("pageshow", ({ persisted }) =>
      sessionStorage.setItem("revived", persisted ? document.body.innerText : "not cached"),
    ),
  );
  await page.goto("/healthz");
  await page.goto("/console/");
  await page.getByRole("button", { name: "Sign out" }).click();
  await signIn(page, await tokenOf("rival"));
  await page.getByText("Tenant rival", { exact: true }).waitFor();
  await page.evaluate(() => history.go(-2));
  await page.waitForFunction(() => sessionStorage.getItem("revived"));
  const revived = await page.evaluate(() => sessionStorage.getItem("revived"));
  assert.match(revived ?? "", /It shows only the tenant rival/);
});

visit("a late refusal of one token does not sign out the next", "#/tenants/acme", async (page) => {
  const [first, second] = [await tokenOf("acme"), await tokenOf("rival")];
  await signIn(page, first);
  await shows(page, "Services", "vault");
  /** @type {Promise<import("playwright-core").Route>} */
  const held = new Promise((resolve) => page.route("**/late", resolve));
  const asked = page.evaluate(
    `import("./api.js").then((it) => it.request("late", {}).catch(String))`,
  );
  const route = await held;
  await page.getByRole("button", { name: "Sign out" }).click();
  await signIn(page, second);
  await page.getByText("Tenant rival", { exact: true }).waitFor();
  await route.fulfill({ status: 401, json: { code: "unauthorized", detail: "x", executed: "no" } });
  await asked;
  assert(await page.getByText("Tenant rival", { exact: true }).isVisible());
});

visit("a tenant's page follows what others do", "#/tenants/rival", async (page) => {
  await signIn(page);
  await shows(page, "Holdings and usage", "Services1");
  await deploy("rival", "newer");
  await shows(page, "Services", "newer");
  await shows(page, "Latest changes", "newer");
  await shows(page, "Holdings and usage", "Services2");
  await call(0, "newer.rival", "echo");
  await shows(page, "Holdings and usage", "Calls so far1");
});

visit(
  "a log is followed through bursts and filters",
  "#/tenants/acme/services/loud",
  async (page) => {
    await deploy("acme", "loud");
    await signIn(page);
    await shows(page, "Logs", "Nothing printed");
    await page.getByLabel("Follow").uncheck();
    await print("loud", "burst", 2000);
    await page.getByLabel("Follow").check();
    await shows(page, "Lines", "burst 1999.");
    assert.equal(await page.locator(".log").count(), 2000);

    const filter = page.getByLabel("Filter the lines");
    await filter.fill("burst 7.");
    for (const word of ["more", "yet"]) {
      await print("loud", word, 1200);
      await shows(page, "Lines", `${word} 1199.`);
    }
    assert.equal(await page.locator(".log:visible").count(), 1);
    await shows(page, "Logs", "earlier lines are left out");

    await filter.fill("");
    await print("loud", "last", 1);
    await shows(page, "Lines", "last 0.");
    const below = (/** @type {Element} */ it) => it.scrollHeight - it.scrollTop - it.clientHeight;
    assert((await page.getByRole("log").evaluate(below)) < 8);
  },
);

visit("a log shows where lines were dropped", "#/tenants/acme/services/flood", async (page) => {
  await deploy("acme", "flood");
  await print("flood", "before", 1);
  await signIn(page);
  await shows(page, "Lines", "before 0.");
  // No read falls into the flood, not even one that is under way.
  /** @type {Promise<import("playwright-core").Route>} */
  const held = new Promise((resolve) => page.route("**/logs?*", resolve, { times: 1 }));
  const route = await held;
  await print("flood", "dropped", 15);
  await print("flood", "after", 1);
  await dropLines(route, "dropped", new Set());
  await shows(page, "Lines", "after 0.");
  await shows(page, "Lines", /before 0\.Lines from n\d may be missing here: it dropped them/);
  await page.getByLabel("Filter the lines").fill("no such text");
  await page.getByText("No line matches").waitFor();
  assert(await page.getByText("may be missing here").first().isVisible());
});

visit("a filter costs none of the latest lines", "#/tenants/acme/services/sift", async (page) => {
  await deploy("acme", "sift");
  await signIn(page);
  await shows(page, "Logs", "Nothing printed");
  const filter = page.getByLabel("Filter the lines");
  await filter.fill("match");
  for (const word of ["match one", "match two"]) {
    await print("sift", word, 2000);
    await shows(page, "Lines", `${word} 1999.`);
  }
  await print("sift", "other", 200);
  await shows(page, "Logs", "earlier lines are left out");
  assert.equal(await page.locator(".log:visible").count(), 4000);
  await filter.fill("");
  await shows(page, "Lines", "other 199.");
  const texts = await page.locator(".log .text").allTextContents();
  assert.deepEqual([texts.length, texts[0]], [4000, "match one 200."]);
});

visit(
  "news of a rollback goes with its generation",
  "#/tenants/acme/services/news",
  async (page) => {
    await generations("news");
    await signIn(page);
    await rollBackTo(page, 1).click();
    await press(page, "Roll back");
    await page.getByText("Generation 3 now takes the calls").waitFor();
    await deploy("acme", "news");
    await rollBackTo(page, 3).waitFor();
    assert.equal(await page.getByText("now takes the calls").count(), 0);
  },
);

visit(
  "the second tap of a double tap confirms nothing",
  "#/tenants/acme/services/tap",
  async (page) => {
    await generations("tap");
    await signIn(page);
    // In one turn of the page, so that no time passes between the taps.
    const hit = await rollBackTo(page, 1).evaluate((/** @type {HTMLElement} */ button) => {
      button.click();
      const box = document.querySelector("dialog .primary")?.getBoundingClientRect();
      return box && document.elementFromPoint(box.x + 9, box.y + 9)?.tagName;
    });
    assert.equal(hit, "DIALOG");
    await press(page, "Roll back");
    await page.getByText("Generation 3 now takes the calls").waitFor();
  },
  { viewport: { width: 390, height: 740 } },
);

visit("the history shows canaries", "#/tenants/acme/services/bird", async (page) => {
  await generations("bird", [{}, { canary: 10 }]);
  await api("POST", "tenants/acme/services/bird/generations", { rollout: 50 });
  await signIn(page);
  await shows(page, "Generations", /canary \w{12} at 50%.*canary \w{12} at 10%/);
});

visit(
  "a refusal does not end the doubt about an earlier attempt",
  "#/tenants/acme/services/doubt",
  async (page) => {
    await generations("doubt");
    await signIn(page);
    await rollBackTo(page, 1).click();
    await page.route("**/generations", (route) => route.abort(), { times: 1 });
    await press(page, "Roll back");
    await page.getByText("may have been made").waitFor();
    const json = { code: "shard_unavailable", detail: "no quorum", executed: "no" };
    await page.route("**/generations", (route) => route.fulfill({ status: 503, json }));
    await press(page, "Try again");
    assert.match(await page.getByText("No quorum").innerText(), /may have been made/);
  },
);

visit(
  "old secrets name those that they would remove",
  "#/tenants/acme/services/keys",
  async (page) => {
    await generations("keys", [{ secrets: { OLD: "1" } }, { secrets: { OLD: "2", LATER: "3" } }]);
    await signIn(page);
    await rollBackTo(page, 1).click();
    await page.getByLabel("old secrets").check();
    await page.getByText("that it did not have: LATER").waitFor();
  },
);

visit(
  "a deleted service's later secrets are named too, and a canary's own",
  "#/tenants/acme/services/gone",
  async (page) => {
    await generations("gone", [
      { secrets: { OLD: "1" } },
      { secrets: { LATER: "2" } },
      { secrets: { TRIED: "3" }, canary: 10 },
    ]);
    await api("DELETE", "tenants/acme/services/gone");
    await signIn(page);
    await rollBackTo(page, 1).click();
    await page.getByText("that only the canary has: TRIED.").waitFor();
    await page.getByLabel("old secrets").check();
    await page.getByText("that it did not have: LATER, TRIED.").waitFor();
  },
);

visit(
  "a pruned generation leaves the rest of the page",
  "#/tenants/acme/services/cut?generation=1",
  async (page) => {
    await generations("cut");
    await api("POST", "tenants/acme/services/cut/prune", { keep: 1 });
    await signIn(page);
    await page.getByRole("heading", { name: "No such generation" }).waitFor();
    await shows(page, "Generations", "Current");
    await shows(page, "Logs", "Nothing printed");
  },
);

visit("Escape hides no answer, however often", "#/tenants/acme/services/hasty", async (page) => {
  await generations("hasty");
  await signIn(page);
  await rollBackTo(page, 1).click();
  /** @type {(route: import("playwright-core").Route) => void} */
  let hold = () => {};
  const held = new Promise((resolve) => (hold = resolve));
  await page.route("**/generations", (route) => hold(route));
  await press(page, "Roll back");
  const route = await held;
  for (let count = 0; count < 4; count++) {
    await page.keyboard.press("Escape");
    await page.evaluate(() => new Promise((done) => requestAnimationFrame(() => setTimeout(done))));
  }
  await route.continue();
  await page.getByText("Rolled back. Generation 3").waitFor();
});

visit("figures are marked as old while their node is frozen", "", async (page) => {
  await signIn(page);
  await shows(page, "Nodes", "of 3");
  process.kill(cluster.nodes[1].pid, "SIGSTOP");
  try {
    await page.getByText("The answer is late. This is what was last known.").first().waitFor();
    await page.waitForFunction(() => {
      /** @param {Element | null} it @returns {boolean} */
      const isDim = (it) => !!it && (getComputedStyle(it).opacity < "1" || isDim(it.parentElement));
      return [...document.querySelectorAll("main .card")].every(isDim);
    });
  } finally {
    process.kill(cluster.nodes[1].pid, "SIGCONT");
  }
  await page.locator(".stale").first().waitFor({ state: "detached" });
});
