// What a service's guests print, followed on all nodes.

import { get } from "./api.js";
import { fill, h } from "./dom.js";
import { clock, date, visible } from "./format.js";
import { live } from "./live.js";
import { card, empty, silence } from "./widgets.js";

const LINES_MAX = 1000;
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
    input: sift,
  });
  const follow = h("input", { type: "checkbox", checked: true });
  /** @type {LogPage & {afresh: boolean} | undefined} */
  let last;

  function sift() {
    const wanted = filter.value.toLowerCase();
    const rows = [...lines.querySelectorAll("div")];
    rows.forEach((it) => (it.hidden = !it.textContent.toLowerCase().includes(wanted)));
    lines.hidden = rows.every((it) => it.hidden);
    nothing.hidden = !lines.hidden;
    nothing.textContent = rows.length
      ? "No line matches"
      : "Nothing printed lately. New lines appear here.";
  }

  async function load() {
    if (last && !follow.checked) return last;
    // After a full page it is far behind, so it skips to the latest lines and starts afresh.
    const after = last && last.items.length < LINES_MAX ? last.next : null;
    /** @type {LogPage} */
    const page = await get(`${path}/logs`, signal, {
      after,
      limit: after ? LINES_MAX : LINES_MAX / 2,
    });
    return (last = { ...page, afresh: !after });
  }

  /** @param {LogPage & {afresh: boolean}} page */
  function draw({ items, silent, afresh }) {
    const atEnd = lines.scrollTop + lines.clientHeight >= lines.scrollHeight - 8;
    if (afresh) lines.replaceChildren();
    lines.append(...items.map(row));
    while (lines.childElementCount > LINES_MAX) lines.firstChild?.remove();
    sift();
    fill(notices, silence(silent, "Lines"));
    if (atEnd) requestAnimationFrame(() => (lines.scrollTop = lines.scrollHeight));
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
