// The list of tenants, and the page of one.

import { activity, spanChooser } from "./activity.js";
import { Problem, get, ownTenant, place } from "./api.js";
import { fill, h } from "./dom.js";
import { bytes, count, date, micros, visible, words } from "./format.js";
import { REFRESH_MS, live } from "./live.js";
import { ranking } from "./top.js";
import {
  badge,
  card,
  empty,
  facts,
  heading,
  link,
  notice,
  pager,
  remark,
  table,
} from "./widgets.js";

const TENANTS_PER_PAGE = 120;
const SERVICES_PER_PAGE = 20;
const CHANGES_SHOWN = 8;

/** @param {Visit} visit */
export function tenantsPage({ query, signal }) {
  const load = () =>
    get("v1/tenants", signal, { after: query.get("after"), limit: TENANTS_PER_PAGE });
  const draw = (/** @type {Page<{tenant: string}>} */ { items, next }) => {
    const names = items.map(({ tenant }) => h("li", {}, link(place(tenant), tenant)));
    const body = names.length
      ? h("ul", { class: "names" }, ...names)
      : empty("No tenants here. Make one with ", h("code", {}, "torpor tenant create NAME"));
    return [card("By name", remark("press / to jump to one"), body, pager(query, next))];
  };
  return [heading([], "Tenants"), live(signal, load, draw, REFRESH_MS)];
}

/**
 * Says if the tenant is not active. `heard` is told its state, which is undefined if there is no such tenant.
 * @param {string} tenant @param {AbortSignal} signal @param {(state?: string) => void} heard
 */
export function stateNotice(tenant, signal, heard) {
  const load = () =>
    get(`v1/${place(tenant)}/state`, signal).catch((error) => {
      if (error instanceof Problem && error.code === "not_found") return {};
      throw error;
    });
  /** @param {Partial<TenantStanding>} standing */
  function draw({ state }) {
    heard(state);
    if (!state) return [notice("bad", `There is no tenant ${tenant}.`)];
    const fate = state === "deleting" ? "being deleted" : state;
    return [
      state !== "active" &&
        notice("warn", `The tenant ${tenant} is ${fate}, so all its calls are refused.`),
    ];
  }
  return h("div", { class: "notices" }, live(signal, load, draw, REFRESH_MS));
}

/** @param {TenantStatus} status */
function holdings({ state, holdings, quotas, usage }) {
  const { services, storage_bytes, ...others } = quotas;
  /** @param {(value: number) => string} format @param {number} held @param {number | undefined} quota */
  const within = (format, held, quota) =>
    format(held) + (quota === undefined ? "" : ` of ${format(quota)}`);
  const whole = (/** @type {number} */ it) => it.toLocaleString("en");
  /** @type {[string, Child][]} */
  const limits = Object.entries(others).map(([name, it]) => [
    words(name),
    `up to ${name.endsWith("bytes") ? bytes(it) : whole(it)}`,
  ]);
  return [
    facts([
      ["State", badge(state === "active" ? "good" : "warn", words(state))],
      ["Services", within(whole, holdings.services, services)],
      ["Storage", within(bytes, holdings.storage_bytes, storage_bytes)],
      ["Calls so far", count(usage.calls)],
      ["CPU so far", micros(usage.cpu_us)],
      ["Bodies so far", `${bytes(usage.request_bytes)} in, ${bytes(usage.response_bytes)} out`],
      ["Key-value operations", count(usage.key_value_operations)],
      ["Connections held for", `${count(Math.round(usage.connection_ms / 1000))} s`],
      ["Deliveries", count(usage.deliveries)],
      ...limits,
    ]),
  ];
}

/** @param {string} tenant @param {Page<AuditEntry>} page */
function changes(tenant, { items }) {
  const rows = items.map(({ unix_ms, action, service, detail, token }) => [
    h(
      "span",
      { title: visible(detail) },
      `${words(action)} `,
      service && link(place(tenant, service), service),
      /_(domain|certificate)$/.test(action) && ` ${detail}`,
    ),
    token ? h("code", {}, token) : "operator",
    date(unix_ms),
  ]);
  return [rows.length ? table(["Change", "~By", ">When"], rows) : empty("No changes yet")];
}

/** @param {Visit} visit @param {string} tenant */
export function tenantPage(visit, tenant) {
  const { query, signal } = visit;
  const path = `v1/${place(tenant)}`;
  const account = h("div", {}, empty("–"));
  let counting = new AbortController();
  /** @type {boolean | undefined} */
  let wasLarge;

  /** @param {number} [everyMs] */
  function countAll(everyMs) {
    const until = AbortSignal.any([signal, counting.signal]);
    const again = h("button", { click: () => countAll() }, "Count again");
    const draw = (/** @type {TenantStatus} */ status) => [
      ...holdings(status),
      !everyMs && h("footer", {}, remark(`As of ${date(Date.now())}`), again),
    ];
    fill(
      account,
      live(until, () => get(path, until), draw, everyMs),
    );
  }

  /** @param {Page<ServiceSummary>} page */
  function services({ items, next }) {
    // The count reads every service of the tenant, so a large one is counted only on request.
    const isLarge = Boolean(next) || query.has("after");
    if (isLarge !== wasLarge) {
      counting.abort();
      [counting, wasLarge] = [new AbortController(), isLarge];
      const ask = h("button", { click: () => countAll() }, "Count services and show usage");
      if (isLarge) fill(account, empty(ask));
      else countAll(REFRESH_MS);
    }
    const rows = items.map((it) => [
      h("span", {}, link(place(tenant, it.name), it.name), it.held && " (on hold)"),
      String(it.generation),
      date(it.created_unix_ms),
    ]);
    const none = empty(
      "No services here. Deploy one with ",
      h("code", {}, `torpor deploy --tenant ${tenant}`),
    );
    return [
      rows.length ? table(["Service", ">Generation", "~>Changed"], rows) : none,
      pager(query, next),
    ];
  }

  const list = () =>
    get(`${path}/services`, signal, { after: query.get("after"), limit: SERVICES_PER_PAGE });
  const trail = () => get(`${path}/audit`, signal, { limit: CHANGES_SHOWN });
  const dashboard = h(
    "div",
    { class: "stack" },
    activity(`${path}/activity`, visit),
    ranking(`${path}/top`, "services", visit),
    h(
      "div",
      { class: "columns ragged" },
      card("Services", remark("by name"), live(signal, list, services, REFRESH_MS)),
      h(
        "div",
        { class: "stack" },
        card("Holdings and usage", null, account),
        card(
          "Latest changes",
          null,
          live(signal, trail, (page) => changes(tenant, page), REFRESH_MS),
        ),
      ),
    ),
  );
  return [
    heading([!ownTenant() && link("tenants", "Tenants")], tenant, spanChooser(query)),
    stateNotice(tenant, signal, (state) => (dashboard.hidden = !state)),
    dashboard,
  ];
}
