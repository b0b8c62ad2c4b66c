// One service's recent calls: their counts and times by revision, and their records.

import { get } from "./api.js";
import { fill, h } from "./dom.js";
import { clock, count, date, micros, percent, visible } from "./format.js";
import { REFRESH_MS, live } from "./live.js";
import { badge, card, empty, notice, remark, silence, table } from "./widgets.js";

const RECORDS_SHOWN = 15;
const HUNG_UP = 499;
const PARTS = ["~>Queue", "~>Wake", "~>Guest", "~>Host calls"];
/** Each shows what any of its queries finds. @type {Record<string, Record<string, string | number>[]>} */
const FILTERS = {
  "All calls": [{}],
  Failed: [{ status: "5xx" }, { status: HUNG_UP }],
  "Status 4xx": [{ status: "4xx" }],
  "Over 100 ms": [{ min_ms: 100 }],
  "Over 1 s": [{ min_ms: 1000 }],
};

/** @param {number} [us] */
const time = (us) => (us ? micros(us) : "–");

/** @param {TimeParts} [it] */
const parts = (it) => [it?.queue_us, it?.wake_us, it?.guest_us, it?.host_us].map(time);

/** @param {Ran} ran */
const revisionOf = ({ generation, revision, canary }) =>
  h(
    "span",
    { class: "row", title: revision ?? "The call ended with no word of its revision" },
    h("code", {}, generation ? `#${generation} ${revision?.slice(7, 19) ?? ""}` : "none"),
    canary && badge("warn", "Canary"),
  );

/** @param {{status: number, code: string | null}} ending @param {string} [more] */
function statusOf({ status, code }, more = "") {
  const cause = code ?? (status === HUNG_UP ? "hung up" : "");
  const tone = status >= 500 ? "bad" : status >= 400 ? "warn" : "good";
  return badge(tone, [status, cause, more].filter(Boolean).join(" "));
}

/** @param {string} path @param {AbortSignal} signal */
export function stats(path, signal) {
  /** @param {Stats} answer */
  function draw({ revisions, silent, partial }) {
    const rows = revisions.map((it) => [
      revisionOf(it),
      h(
        "span",
        { class: "row statuses" },
        ...it.statuses.map((it) => statusOf(it, `× ${count(it.calls)}`)),
      ),
      count(it.calls),
      it.failed && it.failed * 1000 < it.calls ? "<0.1%" : percent(it.failed, it.calls),
      time(it.times?.p50_us),
      time(it.times?.p99_us),
      ...parts(it.times?.mean),
    ]);
    return [
      silence(silent, "Calls") ||
        (partial &&
          notice(
            "plain",
            "Some calls may be missing, as a node started, left or ran out of room in this time.",
          )),
      rows.length
        ? table(["Revision", "Statuses", ">Calls", ">Failed", ">Median", ">p99", ...PARTS], rows)
        : empty("No calls in the last 5 min"),
    ];
  }
  const body = live(signal, () => get(`${path}/stats`, signal), draw, REFRESH_MS);
  return card("Calls by revision", remark("in the last 5 min, with the mean of each part"), body);
}

/** @param {RequestRecord} it */
const recordRow = (it) => [
  h("time", { title: date(it.unix_us / 1000) }, clock(it.unix_us / 1000)),
  h("code", {}, it.id),
  h(
    "div",
    { class: "request" },
    h("code", {}, visible(`${it.method} ${it.path}`)),
    it.caller && remark(`called by ${it.caller}`),
    it.detail && remark(visible(it.detail)),
  ),
  statusOf(it, it.replayed ? "replayed" : ""),
  revisionOf(it),
  time(it.total_us),
  ...parts(it.parts),
];

/** @param {string} path @param {AbortSignal} signal */
export function requests(path, signal) {
  const options = Object.keys(FILTERS).map((name) => h("option", {}, name));
  const choice = h("select", { "aria-label": "Which requests", change: read }, ...options);
  const id = h("input", {
    type: "search",
    placeholder: "Call ID",
    "aria-label": "Call ID",
    input: read,
  });
  const body = h("div", {});
  let reading = new AbortController();

  /** @param {Requests} answer */
  const draw = ({ items, silent }) => [
    silence(silent, "Requests"),
    items.length
      ? table(
          ["When", "~ID", "Request", "Status", "~Revision", ">Total", ...PARTS],
          items.slice(0, RECORDS_SHOWN).map(recordRow),
        )
      : empty("No such request is on record"),
    items.length > RECORDS_SHOWN &&
      h(
        "footer",
        {},
        remark(`These are only the latest ${RECORDS_SHOWN}. The command torpor requests has more.`),
      ),
  ];

  function read() {
    reading.abort();
    reading = new AbortController();
    const [ended, wanted] = [AbortSignal.any([signal, reading.signal]), id.value.trim()];
    choice.disabled = Boolean(wanted);
    if (wanted && !/^[0-9a-f]{16}$/i.test(wanted))
      return fill(body, empty("A call's ID has 16 hex digits"));
    const queries = wanted ? [{ id: wanted }] : FILTERS[choice.value];
    async function load() {
      /** @type {Requests[]} */
      const all = await Promise.all(
        queries.map((it) => get(`${path}/requests`, ended, { limit: RECORDS_SHOWN + 1, ...it })),
      );
      return {
        items: all.flatMap((it) => it.items).sort((a, b) => b.unix_us - a.unix_us),
        silent: [...new Set(all.flatMap((it) => it.silent))],
      };
    }
    fill(body, live(ended, load, draw, REFRESH_MS));
  }

  read();
  return card("Requests", h("div", { class: "row" }, id, choice), body);
}
