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

/** @param {LogLine} line */
function row({ unix_us, node, generation, stream, text }) {
  const ms = Math.floor(unix_us / 1000);
  return h(
    "div",
    { class: `log ${stream}` },
    h(
      "span",
      { class: "origin" },
      h("time", { title: date(ms) }, `${clock(ms)}.${String(ms % 1000).padStart(3, "0")}`),
      ` ${node} g${generation} ${stream}`,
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
  /** @type {LogPage | undefined} */
  let last;
  /** Whether earlier lines are left out, and whether the view stays at the latest line. */
  let [isCut, atEnd] = [false, true];
  /** @type {LogPage | undefined} */
  let drawn;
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

  function sift() {
    const wanted = filter.value.toLowerCase();
    const rows = [...lines.querySelectorAll("div")];
    rows.forEach((it) => (it.hidden = !it.textContent.toLowerCase().includes(wanted)));
    // Lines that the filter hides make room first.
    const byWorth = [...rows.filter((it) => it.hidden), ...rows.filter((it) => !it.hidden)];
    byWorth.slice(0, -LINES_MAX).forEach((it) => it.remove());
    isCut ||= rows.length > LINES_MAX;
    lines.hidden = rows.every((it) => it.hidden);
    nothing.hidden = !lines.hidden;
    nothing.textContent = rows.length
      ? "No line matches"
      : "Nothing printed lately. New lines appear here.";
  }

  /** The latest lines at first, and then all that follow, as far as they fit. */
  async function load() {
    if (last && !follow.checked) return last;
    /** @param {string | null} after @returns {Promise<LogPage>} */
    const read = (after) => get(`${path}/logs`, signal, { after, limit: PAGE_LINES });
    let page = await read(last?.next ?? null);
    const items = [...page.items];
    isCut ||= !last && items.length === PAGE_LINES;
    while (last && page.items.length === PAGE_LINES && items.length < LINES_MAX) {
      page = await read(page.next);
      items.push(...page.items);
    }
    return (last = { ...page, items });
  }

  /** @param {LogPage} page */
  function draw(page) {
    // A page is drawn again after a failure has cleared the card.
    const [items, silent] = [page === drawn ? [] : page.items, page.silent];
    drawn = page;
    keepingEnd(() => {
      lines.append(...items.map(row));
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
