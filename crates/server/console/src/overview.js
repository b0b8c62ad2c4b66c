// The operator's first page: the whole cluster at a glance.

import { activity, failing, failingRemark, spanChooser, sum } from "./activity.js";
import { get, place } from "./api.js";
import { nodeTable, nodesOf, shardsOf } from "./cluster.js";
import { fill, h } from "./dom.js";
import { count, percent, plural, rate } from "./format.js";
import { REFRESH_MS, live } from "./live.js";
import { ranking } from "./top.js";
import { card, empty, figure, heading, link, meter, remark, table } from "./widgets.js";

const NODES_SHOWN = 6;
const SHARDS_SHOWN = 192;

/** @param {Activity} activity */
function busiestTenants({ busiest }) {
  const rows = busiest.map(({ tenant, calls, succeeded }) => [
    link(place(tenant), tenant),
    meter(calls / busiest[0].calls, rate(calls / 60)),
    percent(succeeded, calls),
  ]);
  const body = rows.length
    ? table(["Tenant", "Calls", ">Succeeded"], rows)
    : empty("No calls in the last minute");
  return card("Busiest tenants", remark("in the last minute"), body);
}

/** @param {ReturnType<typeof shardsOf>} shards @param {number} moves */
function shardMap(shards, moves) {
  const tile = (/** @type {(typeof shards)[0]} */ { name, tone, state }) =>
    h("i", { class: tone, title: `${name}: ${state}` });
  const having = (/** @type {Tone} */ tone) => shards.filter((it) => it.tone === tone).length;
  const states = [
    [having("good"), "healthy"],
    [having("warn"), "with a replica down"],
    [having("bad"), "with no leader"],
    [moves, "moving"],
  ];
  const summary = states
    .filter(([number]) => number)
    .map((it) => it.join(" "))
    .join(" · ");
  return card(
    "Shards",
    link("shards", "All shards"),
    h("div", { class: "tiles", "aria-hidden": "true" }, ...shards.slice(0, SHARDS_SHOWN).map(tile)),
    h("p", { class: "remark padded" }, summary),
  );
}

/** @param {Visit} visit */
export function overviewPage(visit) {
  const [tenants, nodes] = [h("div", { class: "stack sequel" }), h("div", { class: "stack" })];
  /** @type {{cluster?: Cluster, activity?: Activity}} */
  const known = {};

  function drawNodes() {
    if (!known.cluster || !known.activity) return;
    const shown = nodesOf(known.cluster, known.activity).slice(0, NODES_SHOWN);
    fill(nodes, card("Nodes", link("nodes", "All nodes"), nodeTable(shown, 4)));
  }

  /** @param {Activity} answer */
  function heard(answer) {
    known.activity = answer;
    drawNodes();
    fill(
      tenants,
      card(
        "Failing tenants",
        failingRemark(visit.query),
        failing("Tenant", answer.failing_tenants),
      ),
      busiestTenants(answer),
    );
    const [up, down] = [answer.nodes.length, answer.silent.length];
    const cells = answer.nodes.map((it) => it.cells);
    const waiting = sum(answer.nodes.map((it) => it.queued_calls));
    return [
      figure(
        "Nodes",
        `${up} of ${up + down}`,
        down ? `${plural(down, "node")} silent` : "all answer",
        down ? "bad" : "plain",
      ),
      figure(
        "Busy cells",
        count(sum(cells.map((it) => it.busy))),
        `of ${count(sum(cells.map((it) => it.total)))} · ${count(waiting)} waiting`,
      ),
    ];
  }

  /** @param {Cluster} cluster */
  function drawCluster(cluster) {
    known.cluster = cluster;
    drawNodes();
    return [
      nodes,
      shardMap(
        shardsOf(cluster).filter((it) => !it.root),
        cluster.moves,
      ),
    ];
  }

  const cluster = live(
    visit.signal,
    () => get("v1/cluster", visit.signal),
    drawCluster,
    REFRESH_MS,
  );
  return [
    heading([], "Overview", spanChooser(visit.query)),
    activity("v1/activity", visit, heard),
    h("div", { class: "columns" }, tenants, cluster),
    h(
      "div",
      { class: "columns" },
      ranking("v1/top", "tenants", visit),
      ranking("v1/top", "services", visit),
    ),
  ];
}
