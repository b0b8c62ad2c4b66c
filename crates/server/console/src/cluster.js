// The cluster's nodes and shards, as pages and as parts of the overview.

import { get } from "./api.js";
import { h } from "./dom.js";
import { count, plural, rate, span, words } from "./format.js";
import { REFRESH_MS, live } from "./live.js";
import { badge, card, heading, meter, pager, remark, table } from "./widgets.js";

const PAGE_ROWS = 50;
const TONES = ["bad", "warn", "plain", "good"];
const SYMPTOMS = { disk: "slow disk", cpu: "slow processor", network: "lost packets" };

/** @typedef {{tone: Tone, state: string}} Health */

/** Worst first, so that trouble is on the first page. @param {Health} a @param {Health} b */
const byHealth = (a, b) => TONES.indexOf(a.tone) - TONES.indexOf(b.tone);

/** @param {Member} member @param {boolean} answers @returns {Health} */
function nodeHealth({ membership, ready, sick, unreached }, answers) {
  if (membership === "joining") return { tone: "plain", state: "Joining" };
  if (!answers)
    return { tone: "bad", state: membership === "dead" ? "Being replaced" : "No answer" };
  if (membership !== "active") return { tone: "plain", state: words(membership) };
  if (sick) return { tone: "warn", state: `Sick: ${SYMPTOMS[sick]}` };
  if (ready && unreached.length)
    return { tone: "warn", state: `No link to ${unreached.join(", ")}` };
  return ready ? { tone: "good", state: "Ready" } : { tone: "warn", state: "Not ready" };
}

/** @param {Cluster} cluster @param {Activity} activity */
export function nodesOf({ members, groups }, { nodes }) {
  const reports = new Map(nodes.map((it) => [it.name, it]));
  const leads = new Map();
  groups.forEach(({ leader }) => leads.set(leader, (leads.get(leader) ?? 0) + 1));
  const node = (/** @type {Member} */ member) => {
    const report = reports.get(member.name);
    return {
      ...member,
      ...nodeHealth(member, !!report),
      report,
      leads: leads.get(member.name) ?? 0,
    };
  };
  return members.map(node).sort(byHealth);
}

/** @param {Cluster} cluster */
export function shardsOf({ members, groups }) {
  const alive = new Set(members.filter((it) => it.alive).map((it) => it.name));
  const shard = (/** @type {Group} */ group) => {
    const down = group.replicas.filter((it) => !alive.has(it));
    /** @type {Health} */
    const health = !group.leader
      ? { tone: "bad", state: "No leader" }
      : down.length
        ? { tone: "warn", state: `${plural(down.length, "replica")} down` }
        : { tone: "good", state: "Healthy" };
    return { ...group, ...health, down, name: group.root ? "Root" : `Shard ${group.group}` };
  };
  return groups.map(shard).sort(byHealth);
}

/** @param {ReturnType<typeof nodesOf>} nodes @param {number} columns How many of them to show. */
export function nodeTable(nodes, columns = Infinity) {
  const titles = [
    "Node",
    "State",
    "Busy cells",
    "~>Calls",
    "~>Waiting",
    "~>Groups",
    "~>Leads",
    "~>Fetching",
    "~>Up",
    "~>Zone",
    "~>Peer address",
  ];
  const rows = nodes.map(({ name, tone, state, report, groups, leads, zone, peer }) => [
    h("b", {}, name),
    badge(tone, state),
    report
      ? meter(
          report.cells.busy / report.cells.total,
          `${count(report.cells.busy)} of ${report.cells.total.toLocaleString("en")}`,
        )
      : "–",
    report ? rate(report.calls / Math.max(1, Math.min(60, report.uptime_seconds))) : "–",
    report ? count(report.queued_calls) : "–",
    count(groups),
    count(leads),
    report ? count(report.wanted_components) : "–",
    report ? span(report.uptime_seconds) : "–",
    zone,
    h("code", {}, peer),
  ]);
  return table(
    titles.slice(0, columns),
    rows.map((row) => row.slice(0, columns)),
  );
}

/** The map comes whole, so its pages are cut here. @template T @param {T[]} all @param {URLSearchParams} query */
function pageOf(all, query) {
  const start = Number(query.get("after")) || 0;
  const next = start + PAGE_ROWS < all.length ? String(start + PAGE_ROWS) : null;
  return { items: all.slice(start, start + PAGE_ROWS), footer: pager(query, next) };
}

/** @param {Visit} visit */
export function nodesPage({ query, signal }) {
  const load = async () =>
    nodesOf(
      ...(await Promise.all([
        get("v1/cluster", signal),
        get("v1/activity", signal, { points: 1 }),
      ])),
    );
  const draw = (/** @type {ReturnType<typeof nodesOf>} */ nodes) => {
    const { items, footer } = pageOf(nodes, query);
    return [
      card(
        plural(nodes.length, "member"),
        remark("any in trouble come first"),
        nodeTable(items),
        footer,
      ),
    ];
  };
  return [heading([], "Nodes"), live(signal, load, draw, REFRESH_MS)];
}

/** @param {Visit} visit */
export function shardsPage({ query, signal }) {
  const draw = (/** @type {Cluster} */ cluster) => {
    const { items, footer } = pageOf(shardsOf(cluster), query);
    const rows = items.map(({ name, tone, state, leader, replicas, down }) => {
      const replica = (/** @type {string} */ it) =>
        h(
          "span",
          { class: down.includes(it) ? "chip down" : "chip" },
          down.includes(it) ? `${it} down` : it,
        );
      return [
        h("b", {}, name),
        badge(tone, state),
        leader ?? "–",
        h("span", { class: "row" }, ...replicas.map(replica)),
      ];
    });
    const title = `${plural(cluster.groups.length - 1, "shard")} and the root`;
    const moves = remark(
      cluster.moves ? `${cluster.moves} moving or splitting` : "any in trouble come first",
    );
    return [card(title, moves, table(["Group", "State", "Leader", "Replicas"], rows), footer)];
  };
  return [heading([], "Shards"), live(signal, () => get("v1/cluster", signal), draw, REFRESH_MS)];
}
