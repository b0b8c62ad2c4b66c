// One service's custom domains, and their certificates.

import { get } from "./api.js";
import { h } from "./dom.js";
import { date, visible } from "./format.js";
import { live } from "./live.js";
import { badge, card, empty, remark, restIn, table } from "./widgets.js";

const DOMAINS_SHOWN = 20;
/** A page needs every shard, and domains change rarely. */
const EVERY_MS = 30_000;

/** @param {Domain["tls"]} tls */
function certificateOf({ certificate }) {
  if (!certificate) return "None of its own";
  const { source, expires_unix_ms } = certificate;
  const origin = source === "acme" ? "By ACME" : "Uploaded";
  return expires_unix_ms < Date.now()
    ? badge("bad", `Expired ${date(expires_unix_ms)}`)
    : `${origin}, valid until ${date(expires_unix_ms)}`;
}

/** @param {string} path @param {AbortSignal} signal @param {boolean} isDeleted */
export function domains(path, signal, isDeleted) {
  if (isDeleted) return card("Domains", null, empty("A deleted service has no custom domains"));
  /** @param {Page<Domain>} page */
  function draw({ items, next }) {
    const rows = items.map(({ host, tls }) => [
      h("code", {}, host),
      certificateOf(tls),
      tls.order?.error ? visible(tls.order.error) : "–",
    ]);
    return [
      rows.length
        ? table(["Name", "Certificate", "Why its last order failed"], rows)
        : empty("No custom domains. Add one with ", h("code", {}, "torpor domain add")),
      next && restIn("torpor domain list"),
    ];
  }
  const load = () => get(`${path}/domains`, signal, { limit: DOMAINS_SHOWN });
  return card("Domains", remark("by name"), live(signal, load, draw, EVERY_MS));
}
