// What a service's guests print, followed on all nodes.

import { get } from "./api.js";
import { fill, h } from "./dom.js";
import { clock, date, visible } from "./format.js";
import { live } from "./live.js";
import { card, empty, notice, silence } from "./widgets.js";

const PAGE_LINES = 1000;
/** About what a node keeps of one service. */
const LINES_MAX = 4000;
const FOLLOW_MS = 1500;
const GAP_CAUSES = {
  overflow: "it dropped them to make room before they were read",
  restart: "it has restarted",
  removed: "it was removed",
};

/** What one refresh adds, in order. @typedef {{entries: (LogLine | LogGap)[], silent: string[]}} Batch */

/** @param {LogGap} gap */
const gapRow = ({ node, cause }) =>
  notice("warn", `Lines from ${node} may be missing here: ${GAP_CAUSES[cause]}.`);

/** @param {LogLine} line */
function row({ unix_us, node, generation, call_id, stream, text }) {
  const ms = Math.floor(unix_us / 1000);
  return h(
    "div",
    { class: `log ${stream}` },
    h(
      "span",
      { class: "origin" },
      h("time", { title: date(ms) }, `${clock(ms)}.${String(ms % 1000).padStart(3, "0")}`),
      ` ${node} g${generation} ${call_id} ${stream}`,
    ),
    h("span", { class: "text" }, visible(text)),
  );
}

/** @param {string} path @param {AbortSignal} signal */
export function logs(path, signal) {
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
    input: () => keepingEnd(sift),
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
    printed().forEach((it) => (it.hidden = !it.textContent.toLowerCase().includes(wanted)));
    const earlier = /** @type {HTMLElement[]} */ ([...lines.children]).slice(0, -LINES_MAX);
    // Under a wider filter, those that a narrower one kept would have holes between them.
    const shown = wanted && wanted.includes(before) ? earlier.filter((it) => !it.hidden) : [];
    const kept = new Set(shown.slice(-LINES_MAX));
    earlier.forEach((it) => kept.has(it) || it.remove());
    isCut ||= earlier.length > 0;
    nothing.hidden = printed().some((it) => !it.hidden);
    lines.hidden = !nothing.hidden && !lines.querySelector(".notice");
    nothing.textContent = printed().length
      ? "No line matches"
      : "Nothing printed lately. New lines appear here.";
  }

  /** The latest lines at first, and then all that follow, as far as they fit. */
  async function load() {
    if (last && !follow.checked) return last;
    /** @param {string | null} after @returns {Promise<LogPage>} */
    const read = (after) => get(`${path}/logs`, signal, { after, limit: PAGE_LINES });
    let page = await read(cursor);
    const entries = [...page.gaps, ...page.items];
    isCut ||= !last && page.items.length === PAGE_LINES;
    while (last && page.items.length === PAGE_LINES && entries.length < LINES_MAX) {
      page = await read(page.next);
      entries.push(...page.gaps, ...page.items);
    }
    cursor = page.next;
    return (last = { entries, silent: page.silent });
  }

  /** @param {Batch} batch */
  function draw(batch) {
    // A batch is drawn again after a failure has cleared the card.
    const [entries, silent] = [batch === drawn ? [] : batch.entries, batch.silent];
    drawn = batch;
    keepingEnd(() => {
      lines.append(...entries.map((it) => ("cause" in it ? gapRow(it) : row(it))));
      sift();
    });
    fill(
      notices,
      silence(silent, "Lines"),
      isCut && notice("plain", "Some earlier lines are left out here."),
    );
    return [notices, lines, nothing];
  }

  const controls = h(
    "div",
    { class: "row" },
    filter,
    h("label", { class: "row" }, follow, "Follow"),
  );
  return card("Logs", controls, live(signal, load, draw, FOLLOW_MS));
}
