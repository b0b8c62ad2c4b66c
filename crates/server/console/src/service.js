// One service: its generations, what one of them holds, its calls and its logs.

import { Problem, get, ownTenant, place } from "./api.js";
import { fill, h } from "./dom.js";
import { domains } from "./domains.js";
import { date, words } from "./format.js";
import { jobs } from "./jobs.js";
import { REFRESH_MS, live } from "./live.js";
import { logs } from "./logs.js";
import { causeOf, codeOf, runsJobs, settingsOf } from "./release.js";
import { requests, stats } from "./requests.js";
import { confirmRollback } from "./rollback.js";
import { stateNotice } from "./tenants.js";
import {
  badge,
  card,
  empty,
  facts,
  heading,
  here,
  link,
  notice,
  pager,
  remark,
  table,
} from "./widgets.js";

const GENERATIONS_PER_PAGE = 10;
const ABSENT = ["generation_not_found", "invalid_request", "not_found"];

/** In place of a generation that is not kept, `shown` says so. `present` is the latest release, also after a delete.
 * @typedef {{current: Generation, present: Release | null, shown: Generation | string, page: Page<Generation>}} Standing */

/** @param {string} path @param {Visit} visit @returns {Promise<Standing>} */
async function standing(path, { query, signal }) {
  /** @param {string | null} after @returns {Promise<Page<Generation>>} */
  const history = (after) =>
    get(`${path}/generations`, signal, { after, limit: GENERATIONS_PER_PAGE });
  const [newest, after, chosen] = [
    await history(null),
    query.get("after"),
    Number(query.get("generation")),
  ];
  const [current] = newest.items;
  if (!current)
    throw new Problem({
      code: "service_not_found",
      detail: "there is no such service",
      executed: "no",
    });
  const page = after ? await history(after) : newest;
  const listed = chosen ? page.items.find((it) => it.generation === chosen) : current;
  const absent = (/** @type {unknown} */ error) => {
    if (error instanceof Problem && ABSENT.includes(error.code)) return error.message;
    throw error;
  };
  const shown = listed ?? (await get(`${path}/generations/${chosen}`, signal).catch(absent));
  let recent = newest;
  while (recent.next && !recent.items.some((it) => it.release)) recent = await history(recent.next);
  const present = recent.items.find((it) => it.release)?.release ?? null;
  return { current, present, page, shown };
}

/** @param {Standing["shown"]} generation */
function contents(generation) {
  if (typeof generation === "string") return card("No such generation", null, empty(generation));
  const settings = [...settingsOf(generation.release)];
  const body = settings.length
    ? facts(settings.map(([name, it]) => [name, h("code", {}, it)]))
    : empty("This generation deleted the service.");
  return card(
    `Generation ${generation.generation}`,
    remark(date(generation.created_unix_ms)),
    body,
  );
}

/** @param {Generation} generation @param {string} [tenantState] */
function state({ release, cause }, tenantState) {
  if (!release) return badge("bad", "Deleted");
  if (cause === "hold") return badge("warn", "On hold");
  if (!tenantState) return badge("plain", "Newest");
  if (tenantState !== "active") return badge("warn", words(tenantState));
  return release.canary
    ? badge("warn", `Canary at ${release.canary.percent}%`)
    : badge("good", "Current");
}

/** @param {Visit} visit @param {string} tenant @param {string} service */
export function servicePage(visit, tenant, service) {
  const path = `v1/${place(tenant, service)}`;
  const [news, body, address] = [
    h("div", { role: "status", tabindex: -1 }),
    h("div", {}),
    h("code", { class: "remark" }),
  ];
  const calls = h("div", { class: "stack" });
  let reading = new AbortController();
  /** The generation that the news tells of. */
  let told = Infinity;
  /** @type {string | undefined} */
  let tenantState;
  let showState = () => {};
  const names = h("div", { class: "stack" });
  let naming = new AbortController();

  /** @param {Standing} standing */
  function draw({ current, present, shown, page }) {
    if (current.generation > told) fill(news);
    const newest = h("span", {});
    showState = () => fill(newest, state(current, tenantState));
    showState();
    // Any new generation may be a delete, or follow one.
    naming.abort();
    naming = new AbortController();
    const signal = AbortSignal.any([visit.signal, naming.signal]);
    fill(
      names,
      current.release && jobs(path, signal, runsJobs(current.release)),
      domains(path, signal, !current.release),
    );
    /** @param {Acknowledgment} [made] */
    const closed = (made) => {
      const missing = made?.missing_secrets?.join(", ");
      fill(
        news,
        made && notice("good", `Rolled back. Generation ${made.generation} now takes the calls.`),
        missing && notice("warn", `Its code had secrets that it now lacks: ${missing}.`),
      );
      if (!made) return;
      told = made.generation;
      read();
      news.focus();
    };
    const isHeld = current.cause === "hold";
    const rows = page.items.map((it) => [
      h(
        "a",
        {
          href: here({ generation: String(it.generation) }),
          class: "chip",
          "aria-current": typeof shown !== "string" && it.generation === shown.generation && "true",
          "aria-label": `Show generation ${it.generation}`,
        },
        String(it.generation),
      ),
      causeOf(it),
      h("code", {}, it.release ? codeOf(it.release) : "–"),
      date(it.created_unix_ms),
      it.generation === current.generation
        ? newest
        : it.release &&
          !isHeld &&
          h(
            "button",
            {
              "aria-label": `Roll back to generation ${it.generation}`,
              click: () => confirmRollback(path, visit.signal, { current, present }, it, closed),
            },
            "Roll back",
          ),
    ]);
    if (!calls.firstChild)
      calls.append(
        stats(path, visit.signal),
        requests(path, visit.signal),
        names,
        logs(tenant, path, visit.signal),
      );
    const history = card(
      "Generations",
      remark("newest first"),
      table(["#", "Change", "~Code", "~When", ">State"], rows),
      pager(visit.query, page.next),
    );
    return [
      isHeld &&
        notice("warn", "The operator has put this service on hold. It takes no calls or changes."),
      h("div", { class: "columns ragged" }, history, contents(shown)),
    ];
  }

  function read() {
    reading.abort();
    reading = new AbortController();
    const signal = AbortSignal.any([visit.signal, reading.signal]);
    fill(
      body,
      live(signal, () => standing(path, visit), draw, REFRESH_MS),
    );
  }

  read();
  get("healthz", visit.signal).then(
    ({ domain, calls_port }) => address.append(`${service}.${tenant}.${domain}:${calls_port}`),
    () => address.remove(),
  );
  const crumbs = [!ownTenant() && link("tenants", "Tenants"), link(place(tenant), tenant)];
  const tenantNews = stateNotice(tenant, visit.signal, (heard) => {
    tenantState = heard;
    showState();
  });
  return [heading(crumbs, service, address), tenantNews, news, body, calls];
}
