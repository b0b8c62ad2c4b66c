// The frame around every page, and which page an address means. All that a page shows follows from
// its address, so any can be bookmarked or sent to a colleague.

import { isSignedIn, ownTenant, place, session, signOut } from "./api.js";
import { nodesPage, shardsPage } from "./cluster.js";
import { fill, h } from "./dom.js";
import { NAME, jumpBox } from "./jump.js";
import { overviewPage } from "./overview.js";
import { servicePage } from "./service.js";
import { signInPage } from "./sign-in.js";
import { tenantPage, tenantsPage } from "./tenants.js";
import { empty, heading, link } from "./widgets.js";

const THEME = "torpor.theme";
const SECTIONS = { "": "Overview", nodes: "Nodes", shards: "Shards", tenants: "Tenants" };

/** @type {[string, (visit: Visit, ...names: string[]) => Child[]][]} */
const PAGES = [
  ["", overviewPage],
  ["nodes", nodesPage],
  ["shards", shardsPage],
  ["tenants", tenantsPage],
  [place(`(${NAME})`), tenantPage],
  [place(`(${NAME})`, `(${NAME})`), servicePage],
];

const [main, sections] = [h("main", { class: "stack" }), h("nav", { "aria-label": "Sections" })];
let leaving = new AbortController();
/** @type {string | undefined} */
let lastPath;

/** @param {string} title @param {string} text */
const deadEnd = (title, text) => [
  heading([], title),
  empty(`${text} `, link("", "Go to the start")),
];

/** @param {string} path @param {Visit} visit */
function pageAt(path, visit) {
  for (const [pattern, page] of PAGES) {
    const names = path.match(`^${pattern}$`)?.slice(1);
    if (!names) continue;
    const own = ownTenant();
    if (own && own !== names[0])
      return deadEnd("Not for this token", `It shows only the tenant ${own}.`);
    return page(visit, ...names);
  }
  return deadEnd("No such page", "The console has nothing at this address.");
}

function navigate() {
  leaving.abort();
  leaving = new AbortController();
  if (!isSignedIn()) return;
  const [rawPath, query] = location.hash.split("?");
  const [path, own] = [rawPath.replace(/^#\/?|\/$/g, "").toLowerCase(), ownTenant()];
  if (own && !path) return location.replace(`#/${place(own)}`);
  const section = (/** @type {string[]} */ [it, title]) =>
    h("a", { href: `#/${it}`, "aria-current": it === path.split("/")[0] && "page" }, title);
  fill(sections, ...(own ? [] : Object.entries(SECTIONS).map(section)));
  // While the same page loads again, its height keeps the window from scrolling.
  main.style.minHeight = path === lastPath ? `${main.offsetHeight}px` : "";
  fill(main, ...pageAt(path, { query: new URLSearchParams(query), signal: leaving.signal }));
  if (path !== lastPath) {
    scrollTo(0, 0);
    if (lastPath !== undefined) main.querySelector("h1")?.focus();
  }
  lastPath = path;
}

function switchTheme() {
  const { dataset } = document.documentElement;
  const system = matchMedia("(prefers-color-scheme: dark)").matches ? "dark" : "light";
  const next = (dataset.theme || system) === "dark" ? "light" : "dark";
  // Choosing the system's own theme means following the system again.
  localStorage.setItem(THEME, (dataset.theme = next === system ? "" : next));
}

function topBar() {
  const own = ownTenant();
  return h(
    "header",
    { class: "top" },
    h(
      "a",
      { class: "brand", href: "#/" },
      h("img", { src: "icon.svg", alt: "", width: 26, height: 26 }),
      "Torpor",
    ),
    sections,
    jumpBox(),
    h(
      "div",
      { class: "row account" },
      h("span", { class: "remark" }, own ? `Tenant ${own}` : "Operator"),
      h("button", {
        class: "theme",
        "aria-label": "Switch between light and dark",
        click: switchTheme,
      }),
      h("button", { click: () => signOut() }, "Sign out"),
    ),
  );
}

/** @param {string} [reason] Why the user was signed out. */
function frame(reason) {
  main.replaceChildren();
  lastPath = undefined;
  fill(document.body, ...(isSignedIn() ? [topBar(), main] : [signInPage(reason)]));
  navigate();
}

document.documentElement.dataset.theme = localStorage.getItem(THEME) ?? "";
session.addEventListener("change", (event) => {
  const own = ownTenant();
  // The address may be the last user's.
  if (own && !location.hash.toLowerCase().match(`^#/?${place(own)}($|[/?])`))
    history.replaceState(null, "", `#/${place(own)}`);
  frame(/** @type {CustomEvent} */ (event).detail);
});
addEventListener("hashchange", navigate);
// Back can revive this document after another token has signed in, so it keeps nothing while away.
addEventListener("pagehide", () => {
  leaving.abort();
  main.replaceChildren();
  document.body.replaceChildren();
  document.title = "Torpor";
});
addEventListener("pageshow", (event) => event.persisted && frame());
addEventListener("keydown", (event) => {
  if (event.key !== "/" || event.target instanceof HTMLInputElement) return;
  event.preventDefault();
  document.getElementById("jump")?.focus();
});
frame();
