// One service's backlog and its jobs, of which dead ones can be retried or deleted.

import { Problem, get, request } from "./api.js";
import { fill, h } from "./dom.js";
import { count, date, visible, words } from "./format.js";
import { REFRESH_MS, live } from "./live.js";
import { card, empty, facts, notice, remark, table } from "./widgets.js";

const JOBS_SHOWN = 20;
const STATES = ["dead", "waiting", "running", "done", "cancelled"];

/** @param {Job["last"]} last */
const resultOf = (last) =>
  last ? visible([last.status, last.code, last.detail].filter(Boolean).join(" ")) : "–";

/** @param {string} path @param {AbortSignal} signal */
export function jobs(path, signal) {
  const [news, body] = [h("div", { role: "status" }), h("div", {})];
  const choice = h(
    "select",
    { "aria-label": "State of the jobs", change: read },
    ...STATES.map((it) => h("option", { value: it }, words(it))),
  );
  const chosen = () => /** @type {HTMLSelectElement} */ (choice).value;
  let reading = new AbortController();

  /** @param {string} deed @param {string} id @param {() => Promise<Child>} act */
  function button(deed, id, act) {
    const click = async () => {
      try {
        fill(news, await act());
      } catch (error) {
        if (!(error instanceof Problem)) throw error;
        fill(news, notice("bad", error.message));
      }
    };
    return h("button", { "aria-label": `${deed} job ${id}`, click }, deed);
  }

  /** @param {Job} job */
  function buttons({ id, state }) {
    /** @param {string} rest @param {string} method @param {string} done */
    const change = async (rest, method, done) => {
      await request(`${path}/jobs/${id}${rest}`, { method, signal });
      read();
      return notice("good", `Job ${id} is ${done}.`);
    };
    const show = async () => {
      const { request: sent } = /** @type {Job} */ (await get(`${path}/jobs/${id}`, signal));
      if (!sent) return notice("plain", "It has ended, and its request is not kept.");
      const text = sent.body ?? `${sent.body_base64} (Base64)`;
      return facts([
        ["Job", h("code", {}, id)],
        ["Path", h("code", {}, visible(sent.path))],
        ["Body", h("code", {}, visible(text))],
      ]);
    };
    const confirmDelete = async () =>
      notice(
        "warn",
        `Job ${id} will never run, and its request will be gone. `,
        button("Really delete", id, () => change("", "DELETE", "deleted")),
      );
    return h(
      "span",
      {},
      button("Show", id, show),
      state === "dead" && button("Retry", id, () => change("/retry", "POST", "retried")),
      ["dead", "waiting"].includes(state) && button("Delete", id, confirmDelete),
    );
  }

  /** @param {JobPage} page */
  function draw({ items, next, backlog: { waiting, due, running, dead, oldest_due_unix_ms } }) {
    const since = oldest_due_unix_ms ? `, the oldest since ${date(oldest_due_unix_ms)}` : "";
    const rows = items.map((it) => [
      h("code", {}, visible(`${it.method} ${it.path}`)),
      `${it.attempts} of ${it.attempts_max}`,
      date(it.ended_unix_ms ?? it.due_unix_ms),
      resultOf(it.last),
      buttons(it),
    ]);
    return [
      facts([
        ["Waiting", `${count(waiting)}, of which ${count(due)} due${since}`],
        ["Running", count(running)],
        ["Dead", count(dead)],
      ]),
      rows.length
        ? table(["Request", ">Attempts", "~Due or ended", "Last result", ">Actions"], rows)
        : empty(`No job is ${chosen()}.`),
      next && h("footer", {}, remark("`torpor job list` has the rest")),
    ];
  }

  function read() {
    reading.abort();
    reading = new AbortController();
    const own = AbortSignal.any([signal, reading.signal]);
    const load = () => get(`${path}/jobs`, own, { state: chosen(), limit: JOBS_SHOWN });
    fill(body, live(own, load, draw, REFRESH_MS));
  }

  read();
  return card("Jobs", choice, news, body);
}
