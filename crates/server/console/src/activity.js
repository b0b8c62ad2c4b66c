// The calls of the cluster or of one tenant over time: rates, latencies, and problems by cause.

import { get, place } from "./api.js";
import { chart } from "./chart.js";
import { fill, h } from "./dom.js";
import { clock, count, micros, percent, rate } from "./format.js";
import { REFRESH_MS, live } from "./live.js";
import {
  card,
  empty,
  figure,
  here,
  link,
  meter,
  notice,
  remark,
  silence,
  table,
} from "./widgets.js";

const POINTS = 60;
const FAILING_SHOWN = 5;
/** The seconds of a step, for each span that can be chosen. */
const STEPS = new Map([
  ["5m", 5],
  ["15m", 15],
  ["1h", 60],
]);
/** The causes for which the guest did not run. Every other is a failure, or leaves a key undecided. */
const REFUSALS = [
  "overloaded",
  "quota_exceeded",
  "route_unavailable",
  "service_not_found",
  "invalid_request",
  "body_too_large",
  "tenant_suspended",
];

/** @param {URLSearchParams} query */
const stepOf = (query) => STEPS.get(query.get("span") ?? "") ?? 5;

/** @param {URLSearchParams} query */
export const spanSeconds = (query) => stepOf(query) * POINTS;

/** @param {URLSearchParams} query */
export function spanChooser(query) {
  const choices = [...STEPS].map(([span, step]) =>
    h("a", { href: here({ span }), "aria-current": step === stepOf(query) && "true" }, span),
  );
  return h("nav", { class: "choices", "aria-label": "Span of the charts" }, ...choices);
}

/** After the first answer it asks only for the newest points. @param {string} path @param {Visit} visit */
function follower(path, { query, signal }) {
  const step = stepOf(query);
  /** @type {Activity | undefined} */
  let last;
  /** @returns {Promise<Activity>} */
  const read = (/** @type {number} */ points) =>
    get(path, signal, { step_seconds: step, points, failing_seconds: step * POINTS });
  return async () => {
    if (last) {
      const news = await read(3);
      const at = last.points.findIndex((it) => it.unix_ms === news.points[0].unix_ms);
      // A node that answers again has older points too.
      if (at >= 0 && last.silent.every((node) => news.silent.includes(node))) {
        return (last = {
          ...news,
          points: [...last.points.slice(0, at), ...news.points].slice(-POINTS),
        });
      }
    }
    return (last = await read(POINTS));
  };
}

/** @param {number[]} numbers */
export const sum = (numbers) => numbers.reduce((a, b) => a + b, 0);

/** @param {Point} point @param {boolean} refusals Or else all other problems. */
const problems = (point, refusals) =>
  sum(
    Object.entries(point.problems).map(([code, calls]) =>
      REFUSALS.includes(code) === refusals ? calls : 0,
    ),
  );

/** @param {Point} point @returns {Record<string, number>} */
const causesOf = ({ problems, guest_errors, hang_ups }) => ({
  ...problems,
  ...(guest_errors && { guest_5xx: guest_errors }),
  ...(hang_ups && { hung_up: hang_ups }),
});

/** @param {Point} point */
const successes = (point) => point.calls - sum(Object.values(causesOf(point)));

/** @param {Point[]} points @param {number} step */
function figures(points, step) {
  const [latest, calls] = [points[points.length - 1], sum(points.map((it) => it.calls))];
  const minutes = `${(step * POINTS) / 60} min`;
  const atLeast = points.some((it) => it.partial) ? "at least " : "";
  const good = sum(points.map(successes));
  /** @param {string} label @param {"total" | "warm" | "wake"} kind */
  function latency(label, kind) {
    const point = points.findLast((it) => it[kind]);
    if (!point?.[kind]) return figure(label, "–", `none in ${minutes}`);
    const when = point === latest ? "median" : clock(point.unix_ms);
    return figure(label, micros(point[kind].p50_us), `${when} · p99 ${micros(point[kind].p99_us)}`);
  }
  return [
    figure("Calls", rate(latest.calls / step), `${atLeast}${count(calls)} in ${minutes}`),
    figure(
      "Succeeded",
      calls ? percent(good, calls) : "–",
      `${atLeast}${count(calls - good)} did not, in ${minutes}`,
      good < 0.99 * calls ? "warn" : "plain",
    ),
    latency("Call time", "total"),
    latency("Warm overhead", "warm"),
    latency("Wake overhead", "wake"),
  ];
}

/** The causes that occur. A colour stays with its cause. @param {Point[]} points @param {number} step */
function causes(points, step) {
  const codes = new Set(points.flatMap((it) => Object.keys(causesOf(it))));
  return [...codes].sort().map((name) => ({
    name,
    color: `var(--${name}, var(--muted))`,
    values: points.map((it) => (causesOf(it)[name] ?? 0) / step),
  }));
}

/** @param {URLSearchParams} query */
export const failingRemark = (query) =>
  remark(`failed, refused or given up, in the last ${(stepOf(query) * POINTS) / 60} min`);

/** @param {string} title @param {Failing[]} worst */
export function failing(title, worst) {
  const calls = worst.map(({ failed, unserved = 0 }) => failed + unserved);
  const rows = worst
    .slice(0, FAILING_SHOWN)
    .map(({ tenant, service }, at) => [
      link(place(tenant, service), service ? `${tenant}/${service}` : tenant),
      meter(calls[at] / Math.max(...calls), count(calls[at]), "var(--guest_trapped)"),
    ]);
  return rows.length
    ? table([title, "Calls"], rows)
    : empty(`No ${title.toLowerCase()} has such calls on record`);
}

/**
 * `more` is told of each answer, and may put figures before the others.
 * @param {string} path @param {Visit} visit @param {(activity: Activity) => Child[]} more
 */
export function activity(path, visit, more = () => []) {
  const step = stepOf(visit.query);
  const calls = chart("bars", "Calls a second", rate, "No calls in this time");
  const refusals = chart(
    "bars",
    "Refusals and failures a second",
    rate,
    "Nothing was refused, and nothing failed",
  );
  const total = chart("lines", "Call time", micros, "No calls in this time");
  const services = h("div", { class: "stack" });
  const warm = chart("lines", "Warm overhead", micros, "No warm calls in this time");
  const wake = chart("lines", "Wake overhead", micros, "Nothing woke in this time");
  const [notices, top] = [
    h("div", { class: "stack", role: "status" }),
    h("div", { class: "figures" }),
  ];
  const parts = [
    notices,
    top,
    h(
      "div",
      { class: "columns" },
      card("Calls", remark("by outcome"), calls.element),
      card("Refusals and failures", remark("by cause"), refusals.element),
      card("Call time", remark("from request to answer"), total.element),
      card("Failing services", failingRemark(visit.query), services),
      card("Warm overhead", remark("time outside the guest"), warm.element),
      card("Wake overhead", remark("with loading the code"), wake.element),
    ),
  ];

  /** @param {Activity} answer */
  function draw(answer) {
    const { points, silent } = answer;
    const times = points.map((it) => it.unix_ms);
    /** @param {string} name @param {string} color @param {(point: Point) => number | undefined} value */
    const series = (name, color, value) => ({
      name,
      color: `var(--${color})`,
      values: points.map((it) => value(it) ?? null),
    });
    /** @param {"total" | "warm" | "wake"} kind */
    const percentiles = (kind) => [
      series("p50", "accent", (it) => it[kind]?.p50_us),
      series("p99", "tail", (it) => it[kind]?.p99_us),
    ];
    calls.show(times, [
      series("succeeded", "accent", (it) => successes(it) / step),
      series("refused", "overloaded", (it) => problems(it, true) / step),
      series(
        "failed",
        "guest_trapped",
        (it) => (it.calls - successes(it) - problems(it, true)) / step,
      ),
    ]);
    refusals.show(times, causes(points, step));
    total.show(times, percentiles("total"));
    fill(services, failing("Service", answer.failing_services));
    warm.show(times, percentiles("warm"));
    wake.show(times, percentiles("wake"));
    const partial = points.some((it) => it.partial);
    fill(
      notices,
      silence(silent, "Calls"),
      partial &&
        notice(
          "plain",
          "Some points may be low. A node has no history from before it started or its clock was set, and a busy one drops the oldest of each tenant. Usage is counted apart from this.",
        ),
    );
    fill(top, ...more(answer), ...figures(points, step));
    return parts;
  }

  return live(visit.signal, follower(path, visit), draw, REFRESH_MS);
}
