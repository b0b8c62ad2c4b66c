// Tenants or services, ranked by their CPU, calls or failures over the span of the charts.

import { get, place } from "./api.js";
import { spanSeconds } from "./activity.js";
import { h } from "./dom.js";
import { count, micros } from "./format.js";
import { REFRESH_MS, live } from "./live.js";
import { card, empty, here, link, remark, table } from "./widgets.js";

const SHOWN = 10;
const MEASURES = new Map([
  ["cpu", "CPU"],
  ["calls", "Calls"],
  ["failed", "Failed"],
  ["refused", "Refused"],
]);

/** @param {string} path @param {"tenants" | "services"} of @param {Visit} visit */
export function ranking(path, of, { query, signal }) {
  const asked = query.get("by") ?? "";
  const by = MEASURES.has(asked) ? asked : "cpu";
  const choices = [...MEASURES].map(([name, title]) =>
    h("a", { href: here({ by: name }), "aria-current": name === by && "true" }, title),
  );
  const chooser = h("nav", { class: "choices", "aria-label": `Rank ${of} by` }, ...choices);
  /** @returns {Promise<Top>} */
  const load = () => get(path, signal, { of, by, seconds: spanSeconds(query), limit: SHOWN });
  /** @param {Top} top */
  function draw({ items, partial }) {
    const rows = items.map(({ tenant, service, cpu_us, calls, failed, refused }) => [
      link(place(tenant, service ?? undefined), service ? `${tenant}/${service}` : tenant),
      micros(cpu_us),
      ...[calls, failed, refused].map((it) => count(it)),
    ]);
    const titles = [...MEASURES.values()].map((it) => `>${it}`);
    return [
      card(
        `Top ${of}`,
        chooser,
        rows.length
          ? table([of === "tenants" ? "Tenant" : "Service", ...titles], rows)
          : empty("No calls in this time"),
        partial && remark("Figures may be low, as a node is silent or lacks some history."),
      ),
    ];
  }
  return live(signal, load, draw, REFRESH_MS);
}
