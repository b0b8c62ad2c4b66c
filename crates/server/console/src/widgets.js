// The small pieces that pages are made of.

import { h } from "./dom.js";

/** The address of this page, with part of its query changed. @param {Record<string, string | null>} changes */
export function here(changes) {
  const [path, text] = location.hash.split("?");
  const query = new URLSearchParams(text);
  for (const [name, value] of Object.entries(changes)) {
    if (value === null) query.delete(name);
    else query.set(name, value);
  }
  return `${path || "#/"}${query.size ? `?${query}` : ""}`;
}

/** @param {string} place @param {string} text */
export const link = (place, text) => h("a", { href: `#/${place}` }, text);

/** @param {Child[]} crumbs @param {string} title @param {Child[]} aside */
export function heading(crumbs, title, ...aside) {
  document.title = `${title} · Torpor`;
  const trail = crumbs.filter(Boolean).map((crumb) => h("span", { class: "crumb" }, crumb));
  return h(
    "div",
    { class: "heading" },
    h("div", {}, ...trail, h("h1", { tabindex: -1 }, title)),
    ...aside,
  );
}

/** @param {string} title @param {Child} aside @param {Child[]} body */
export const card = (title, aside, ...body) =>
  h(
    "section",
    { class: "card", "aria-label": title },
    h("header", {}, h("h2", {}, title), aside),
    ...body,
  );

/** @param {string} text */
export const remark = (text) => h("span", { class: "remark" }, text);

/** @param {Child[]} text */
export const empty = (...text) => h("p", { class: "empty" }, ...text);

/** @param {Tone} tone @param {string} text */
export const badge = (tone, text) => h("span", { class: `badge ${tone}` }, text);

/** @param {Tone} tone @param {Child[]} text */
export const notice = (tone, ...text) => h("p", { class: `notice ${tone}` }, ...text);

/** @param {string[]} nodes @param {string} what Is missing because of them. */
export function silence(nodes, what) {
  const names =
    nodes.slice(0, 8).join(", ") + (nodes.length > 8 ? ` and ${nodes.length - 8} more` : "");
  return (
    nodes.length > 0 && notice("warn", `No answer from ${names}. ${what} from there are missing.`)
  );
}

/** @param {string} label @param {string} value @param {string} note @param {Tone} tone */
export const figure = (label, value, note, tone = "plain") =>
  h(
    "div",
    { class: `figure ${tone}`, role: "group", "aria-label": label },
    h("span", {}, label),
    h("strong", {}, value),
    remark(note),
  );

/** @param {number} share From 0 to 1. @param {string} text @param {string} [color] */
export const meter = (share, text, color = "var(--accent)") =>
  h(
    "span",
    { class: "meter", "--share": share, "--color": color },
    h("i", {}),
    h("span", {}, text),
  );

/**
 * A title that starts with ">" is of a column of numbers, and one that starts with "~" is of a column
 * that narrow screens leave out.
 * @param {string[]} titles @param {Child[][]} rows
 */
export function table(titles, rows) {
  const classes = titles.map(
    (it) => `${it.includes(">") ? "number" : ""} ${it.includes("~") ? "wide" : ""}`,
  );
  const head = titles.map((it, at) =>
    h("th", { scope: "col", class: classes[at] }, it.replace(/^[~>]+/, "")),
  );
  const row = (/** @type {Child[]} */ cells) =>
    h("tr", {}, ...cells.map((it, at) => h("td", { class: classes[at] }, it)));
  return h(
    "div",
    { class: "scroll" },
    h("table", {}, h("thead", {}, h("tr", {}, ...head)), h("tbody", {}, ...rows.map(row))),
  );
}

/** @param {[string, Child][]} pairs */
export const facts = (pairs) =>
  h("dl", {}, ...pairs.flatMap(([name, value]) => [h("dt", {}, name), h("dd", {}, value)]));

/** The cursor is in the address, so the browser's Back gives the page before.
 * @param {URLSearchParams} query @param {string | null} next */
export function pager(query, next, name = "after") {
  const first =
    query.has(name) && h("a", { class: "button", href: here({ [name]: null }) }, "First page");
  const more = next && h("a", { class: "button", href: here({ [name]: next }) }, "Next page");
  return (first || more) && h("footer", {}, first, more);
}

/** The second tap of a double tap must not confirm. */
const UNREAD_MS = 600;

/** Shows a dialog until it is closed or `signal` ends. @param {HTMLDialogElement} dialog @param {AbortSignal} signal */
export function showDialog(dialog, signal) {
  signal.addEventListener("abort", () => dialog.close());
  document.body.append(dialog);
  dialog.showModal();
  dialog.classList.add("unread");
  setTimeout(() => dialog.classList.remove("unread"), UNREAD_MS);
}

/** For a list that is cut short. @param {string} command */
export const restIn = (command) =>
  h("footer", {}, h("span", { class: "remark" }, h("code", {}, command), " has the rest"));
