// What a service's guests print, followed on all nodes.

import { Problem, get, place } from "./api.js";
import { fill, h } from "./dom.js";
import { clock, date, visible } from "./format.js";
import { live } from "./live.js";
import { card, empty, notice, silence } from "./widgets.js";

const PAGE_LINES = 1000;
const LINES_MAX = 4000;
const FOLLOW_MS = 1500;
/** A search waits for the next key this long. */
const TYPING_MS = 300;
/** A search reads so far back from the newest line. */
const SEARCHED_MS = 3_600_000;
const GAP_CAUSES = {
  overflow: "it dropped them to make room before they were read",
  restart: "it has restarted",
  removed: "it was removed",
  expired: "they were older than it keeps",
  damaged: "it cannot read their file",
};

/** What one refresh adds, in order. @typedef {{entries: (LogLine | LogGap)[], silent: string[], ownership?: number}} Batch */

/** @param {LogGap} gap */
const gapRow = ({ node, cause }) =>
  h(
    "p",
    { class: "notice warn", "data-node": node },
    `Lines from ${node} may be missing here: ${GAP_CAUSES[cause]}.`,
  );

/** The missing lines lie anywhere before their node's next one. @param {HTMLElement} gap */
function endOf(gap) {
  let next = gap.nextElementSibling;
  while (next instanceof HTMLElement && next.dataset.node !== gap.dataset.node)
    next = next.nextElementSibling;
  return next;
}

/** @param {HTMLElement} line @param {string} wanted */
const matches = (line, wanted) => line.textContent.toLowerCase().includes(wanted);

/** When a row is shown among those of other nodes. @param {Element} row */
const timeOf = (row) => Number(row.getAttribute("data-us"));

/** Equal for a line that was read twice, and for equal lines that a call printed at once. @param {Element} row */
const identity = (row) => row.textContent;

/** The `rows` that are left once each of `others` has cancelled an equal one, last first. @param {HTMLElement[]} rows @param {Iterable<Element>} others */
function without(rows, others) {
  /** @type {Map<string, number>} */
  const counts = new Map();
  const add = (/** @type {string} */ key, /** @type {number} */ count) =>
    counts.set(key, (counts.get(key) ?? 0) + count).get(key) ?? 0;
  for (const other of others) add(identity(other), 1);
  return rows
    .toReversed()
    .filter((it) => add(identity(it), -1) < 0)
    .reverse();
}

/**
 * Puts `rows` among those of `list` by time, as the lines of a node that was silent come late.
 * @param {HTMLElement} list @param {HTMLElement[]} rows
 * @param {"before" | "after"} side Of the rows in `list` that have the same time.
 */
function merge(list, rows, side) {
  let previous = list.lastElementChild;
  for (const row of rows.toSorted((a, b) => timeOf(a) - timeOf(b)).reverse()) {
    const latest = timeOf(row) - (side === "before" ? 1 : 0);
    while (previous && timeOf(previous) > latest) previous = previous.previousElementSibling;
    if (previous) previous.after(row);
    else list.prepend(row);
  }
}

/** @param {LogLine} line */
function row({ unix_us, node, generation, call_id, stream, text }) {
  const ms = Math.floor(unix_us / 1000);
  return h(
    "div",
    { class: `log ${stream}`, "data-node": node, "data-us": unix_us },
    h(
      "span",
      { class: "origin" },
      h("time", { title: date(ms) }, `${clock(ms)}.${String(ms % 1000).padStart(3, "0")}`),
      ` ${node} g${generation} ${call_id} ${stream}`,
    ),
    h("span", { class: "text" }, visible(text)),
  );
}

/** @param {string} tenant @param {string} path @param {AbortSignal} signal */
export function logs(tenant, path, signal) {
  const lines = h("div", {
    class: "logs",
    role: "log",
    "aria-live": "off",
    "aria-label": "Lines",
    tabindex: 0,
  });
  const [notices, nothing] = [h("div", { role: "status" }), empty()];
  const filter = h("input", {
    type: "search",
    placeholder: "Filter",
    "aria-label": "Filter the lines",
    input: search,
  });
  const follow = h("input", { type: "checkbox", checked: true });
  /** @type {string | null} */
  let cursor = null;
  /** @type {Batch | undefined} */
  let last;
  /** Whether earlier lines are left out, and whether the view stays at the latest line. */
  let [isCut, atEnd] = [false, true];
  /** @type {Batch | undefined} */
  let drawn;
  let wanted = "";
  /** The earlier lines that a search has found. @type {HTMLElement[]} */
  let found = [];
  /** The time of each node's last line. @type {Map<string, number>} */
  const latestUs = new Map();
  let searching = new AbortController();
  const searchNews = h("div", { role: "status" });
  /** @param {string | null} after @returns {Promise<LogPage>} */
  const read = (after) => get(`${path}/logs`, signal, { after, limit: PAGE_LINES });
  const isAtEnd = () => lines.scrollTop + lines.clientHeight >= lines.scrollHeight - 8;

  /** @param {() => void} change */
  function keepingEnd(change) {
    if (!lines.hidden) atEnd = isAtEnd();
    change();
    const scroll = () => atEnd && (lines.scrollTop = lines.scrollHeight);
    // At first it is not yet in the page.
    if (lines.isConnected) scroll();
    else queueMicrotask(scroll);
  }

  /** The latest lines always stay, and as many earlier ones that the filter shows. It hides no gap. */
  function sift() {
    const before = wanted;
    wanted = filter.value.toLowerCase();
    const printed = () => [...lines.querySelectorAll("div")];
    printed().forEach((it) => (it.hidden = !matches(it, wanted)));
    const earlier = /** @type {HTMLElement[]} */ ([...lines.children]).slice(0, -LINES_MAX);
    // Under a wider filter, those that a narrower one kept would have holes between them.
    const shown = wanted && wanted.includes(before) ? earlier.filter((it) => !it.hidden) : [];
    const kept = new Set(shown.slice(-LINES_MAX));
    /** @type {Set<Element>} */
    const cut = new Set(earlier);
    for (const it of earlier.filter((it) => !kept.has(it))) {
      const end = it.matches(".notice") ? endOf(it) : it;
      if (end && cut.has(end)) it.remove();
      else end?.before(it);
    }
    isCut ||= earlier.length > 0;
    nothing.hidden = printed().some((it) => !it.hidden);
    lines.hidden = !nothing.hidden && !lines.querySelector(".notice");
    nothing.textContent = printed().length
      ? "No line matches"
      : "Nothing printed lately. New lines appear here.";
  }

  /** Also asks the nodes for the lines that are left out here. */
  async function search() {
    searching.abort();
    searching = new AbortController();
    const until = AbortSignal.any([signal, searching.signal]);
    keepingEnd(() => {
      found.splice(0).forEach((it) => it.remove());
      sift();
    });
    const isPartial = isCut || !follow.checked;
    fill(searchNews, wanted && isPartial && notice("plain", "Searching the earlier lines…"));
    if (!searchNews.firstChild) return;
    await new Promise((resolve) => setTimeout(resolve, TYPING_MS));
    try {
      const { earlier, silent, gaps } = await readEarlier(until);
      if (until.aborted) return;
      keepingEnd(() => {
        found = without(earlier, lines.children);
        merge(lines, found, "before");
        sift();
      });
      const reach = "The last hour of lines was searched. For older ones use torpor logs --since.";
      const holes = [...gaps].map(([node, cause]) =>
        notice("warn", `Lines from ${node} may be missing from the search: ${GAP_CAUSES[cause]}.`),
      );
      fill(searchNews, silence(silent, "Earlier lines"), ...holes, notice("plain", reach));
    } catch (error) {
      if (!(error instanceof Problem)) throw error;
      if (!until.aborted)
        fill(searchNews, notice("bad", `The earlier lines were not searched. ${error.message}`));
    }
  }

  /** The lines that match, up to the newest one that is here if later ones will follow. @param {AbortSignal} until */
  async function readEarlier(until) {
    const newestUs = Math.max(0, ...latestUs.values());
    const untilUs = follow.checked ? newestUs : Infinity;
    /** @type {Map<string, LogGap["cause"]>} */
    const gaps = new Map();
    /** @type {HTMLElement[]} */
    let earlier = [];
    /** @type {string[]} */
    let silent = [];
    const since_unix_ms = Math.max(1, Math.floor(newestUs / 1000) - SEARCHED_MS);
    for (let after = "", goesOn = true; goesOn; ) {
      /** @type {LogPage} */
      const page = await get(`${path}/logs`, until, { after, since_unix_ms, limit: PAGE_LINES });
      const items = page.items.filter((it) => it.unix_us <= untilUs);
      page.gaps.forEach(({ node, cause }) => gaps.set(node, cause));
      // As many are shown as there are latest lines, which may all be among them.
      earlier = [...earlier, ...items.map(row).filter((it) => matches(it, wanted))].slice(
        -2 * LINES_MAX,
      );
      [after, silent, goesOn] = [
        page.next,
        page.silent,
        page.more && items.length === page.items.length,
      ];
    }
    return { earlier, silent, gaps };
  }

  /** The latest lines at first, and then all that follow, as far as they fit. */
  async function load() {
    if (last && !follow.checked) return last;
    let page = await read(cursor);
    const entries = [...page.gaps, ...page.items];
    isCut ||= !last && (page.more || page.items.length === PAGE_LINES);
    while (last && page.more && entries.length < LINES_MAX) {
      page = await read(page.next);
      entries.push(...page.gaps, ...page.items);
    }
    cursor = page.next;
    // The log is needed most while the tenant's shard is down.
    const soon = AbortSignal.any([signal, AbortSignal.timeout(FOLLOW_MS)]);
    const standing = await get(`v1/${place(tenant)}/state`, soon).catch(() => last);
    return (last = { entries, silent: page.silent, ownership: standing?.ownership });
  }

  /** Each node's rows keep their order, also if its clock was set back. @param {Batch["entries"]} entries */
  function rowsOf(entries) {
    const rows = entries.map((it) => ("cause" in it ? gapRow(it) : row(it)));
    entries.forEach((it, at) => {
      if ("cause" in it) return;
      latestUs.set(it.node, Math.max(it.unix_us, latestUs.get(it.node) ?? 0));
      rows[at].dataset.us = String(latestUs.get(it.node));
    });
    entries.forEach((it, at) => {
      if (!("cause" in it)) return;
      const next = rows.slice(at).find(({ dataset }) => dataset.node === it.node && dataset.us);
      rows[at].dataset.us = next?.dataset.us ?? String(Math.max(0, ...latestUs.values()));
    });
    return rows;
  }

  /** @param {Batch} batch */
  function draw(batch) {
    // A batch is drawn again after a failure has cleared the card.
    const [entries, silent] = [batch === drawn ? [] : batch.entries, batch.silent];
    if (drawn?.ownership !== undefined && drawn.ownership !== batch.ownership) {
      lines.replaceChildren();
      isCut = false;
    }
    if (!drawn && filter.value) queueMicrotask(search);
    drawn = batch;
    keepingEnd(() => {
      const rows = rowsOf(entries);
      const rest = new Set(without(found, found.length ? rows : []));
      found.filter((it) => !rest.has(it)).forEach((it) => it.remove());
      found = [...rest];
      merge(lines, rows, "after");
      sift();
    });
    fill(
      notices,
      silence(silent, "Lines"),
      isCut && notice("plain", "Some earlier lines are left out here."),
    );
    return [notices, searchNews, lines, nothing];
  }

  const controls = h(
    "div",
    { class: "row" },
    filter,
    h("label", { class: "row" }, follow, "Follow"),
  );
  return card("Logs", controls, live(signal, load, draw, FOLLOW_MS));
}
