// One service's backlog and its jobs, of which dead ones can be retried or deleted.

import { Problem, get, request } from "./api.js";
import { fill, h } from "./dom.js";
import { count, date, visible, words } from "./format.js";
import { REFRESH_MS, live } from "./live.js";
import { card, empty, facts, notice, restIn, showDialog, table } from "./widgets.js";

const JOBS_SHOWN = 20;
const ID_LETTERS_SHOWN = 8;
const STATES = ["dead", "waiting", "running", "done", "cancelled"];

/** @param {Job["last"]} last */
const resultOf = (last) =>
  last ? visible([last.status, last.code, last.detail].filter(Boolean).join(" ")) : "–";

/** A change of a job. @typedef {{name: string, effect: string, rest: string, method: string, done: string}} Deed */

/** @type {Deed} */
const RETRY = {
  name: "Retry",
  effect: "It will run again.",
  rest: "/retry",
  method: "POST",
  done: "retried",
};
/** @type {Deed} */
const DELETE = {
  name: "Delete",
  effect: "It will never run, and its request will be gone.",
  rest: "",
  method: "DELETE",
  done: "deleted",
};

/** @param {Job} job */
const contents = ({ id, request: sent }) =>
  sent
    ? facts([
        ["Job", h("code", {}, id)],
        ["Path", h("code", {}, visible(sent.path))],
        ["Body", h("code", {}, visible(sent.body ?? `${sent.body_base64} (Base64)`))],
      ])
    : notice("plain", "It has ended, and its request is not kept.");

/** Without `areRun`, the card shows only while jobs are left.
 * @param {string} path @param {AbortSignal} signal @param {boolean} areRun */
export function jobs(path, signal, areRun) {
  const [news, body] = [h("div", { role: "status" }), h("div", {})];
  const choice = h(
    "select",
    { "aria-label": "State of the jobs", change: read },
    ...STATES.map((it) => h("option", { value: it }, words(it))),
  );
  const chosen = () => /** @type {HTMLSelectElement} */ (choice).value;
  let reading = new AbortController();

  /** Rows move as jobs come and go, so no click in the table changes one. @param {string} id @param {Deed} [deed] */
  function open(id, deed) {
    const trouble = h("div", { role: "alert" });
    /** @param {Deed} deed */
    async function send({ rest, method, done }) {
      confirm.disabled = true;
      try {
        await request(`${path}/jobs/${id}${rest}`, { method, signal });
        fill(news, notice("good", `Job ${id} is ${done}.`));
        dialog.close();
      } catch (error) {
        if (!(error instanceof Problem)) throw error;
        fill(dialog.open ? trouble : news, notice("bad", error.message));
        confirm.disabled = false;
      }
      read();
    }
    const confirm = h("button", { class: "primary", click: () => deed && send(deed) }, deed?.name);
    const leave = () => dialog.close();
    const load = () => get(`${path}/jobs/${id}`, signal);
    const dialog = h(
      "dialog",
      { "aria-labelledby": "job-title", close: () => dialog.remove() },
      h("h2", { id: "job-title" }, deed ? `${deed.name} job ${id}?` : `Job ${id}`),
      deed && h("p", {}, deed.effect),
      live(signal, load, (job) => [contents(job)]),
      trouble,
      h(
        "footer",
        {},
        h("button", { autofocus: true, click: leave }, deed ? "Cancel" : "Close"),
        deed && confirm,
      ),
    );
    showDialog(dialog, signal);
  }

  /** @param {Job} job */
  function buttons({ id, state }) {
    /** @param {Deed} [deed] */
    const button = (deed) => {
      const name = deed?.name ?? "Show";
      return h("button", { "aria-label": `${name} job ${id}`, click: () => open(id, deed) }, name);
    };
    return h(
      "span",
      {},
      button(),
      state === "dead" && button(RETRY),
      ["dead", "waiting"].includes(state) && button(DELETE),
    );
  }

  /** @param {JobPage} page */
  function draw({ items, next, backlog: { waiting, due, running, dead, oldest_due_unix_ms } }) {
    const since = oldest_due_unix_ms ? `, the oldest since ${date(oldest_due_unix_ms)}` : "";
    whole.hidden &&= waiting + running + dead === 0;
    const rows = items.map((it) => [
      h("code", { title: it.id }, `…${it.id.slice(-ID_LETTERS_SHOWN)}`),
      h("code", {}, visible(`${it.method} ${it.path}`)),
      `${it.attempts} of ${it.attempts_max}`,
      date(it.ended_unix_ms ?? it.due_unix_ms),
      h("span", { class: "wraps" }, resultOf(it.last)),
      buttons(it),
    ]);
    return [
      !areRun && notice("warn", "This generation has no [jobs], so the jobs that were sent wait."),
      facts([
        ["Waiting", `${count(waiting)}, of which ${count(due)} due${since}`],
        ["Running", count(running)],
        ["Dead", count(dead)],
      ]),
      rows.length
        ? table(["~Job", "Request", ">Attempts", "~Due or ended", "Last result", ">Actions"], rows)
        : empty(`No job is ${chosen()}.`),
      next && restIn("torpor job list"),
    ];
  }

  function read() {
    reading.abort();
    reading = new AbortController();
    const own = AbortSignal.any([signal, reading.signal]);
    const load = () => get(`${path}/jobs`, own, { state: chosen(), limit: JOBS_SHOWN });
    fill(body, live(own, load, draw, REFRESH_MS));
  }

  const whole = card("Jobs", choice, news, body);
  whole.hidden = !areRun;
  read();
  return whole;
}
