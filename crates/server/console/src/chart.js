// A chart over time. Its legend gives the values under the pointer or the arrow keys, or the latest.
//
// The drawing stretches to any size and its labels are HTML, so nothing has to be measured.

import { fill, h, svg } from "./dom.js";
import { clock } from "./format.js";

/** @typedef {{name: string, color: string, values: (number | null)[]}} Series */
/** @typedef {{ticks: number[], height: (value: number) => number}} Scale A height is from 0 to 100. */

/** @param {number[]} values @returns {Scale} */
function linear(values) {
  const most = Math.max(...values);
  const unit = 10 ** Math.floor(Math.log10(most / 4));
  const step = unit * ([1, 2, 2.5, 5].find((it) => 4 * it * unit >= most) ?? 10);
  const steps = Math.ceil(most / step);
  const ticks = Array.from({ length: steps + 1 }, (_, at) => at * step);
  return { ticks, height: (value) => (100 * value) / (steps * step) };
}

/** A median and a tail can be a thousand times apart. @param {number[]} values @returns {Scale} */
function logarithmic(values) {
  const low = Math.floor(Math.log10(Math.min(...values)));
  const decades = Math.max(1, Math.ceil(Math.log10(Math.max(...values))) - low);
  const ticks = Array.from({ length: decades + 1 }, (_, at) => 10 ** (low + at));
  return { ticks, height: (value) => (100 * (Math.log10(value) - low)) / decades };
}

/** @param {number} at @param {number} count */
const middle = (at, count) => (100 * (at + 0.5)) / count;

/** A gap breaks the line, and a value between two gaps is a dot. @param {Series} series @param {Scale} scale */
function line({ color, values }, { height }) {
  const step = (/** @type {number | null} */ value, /** @type {number} */ at) => {
    if (value === null) return "";
    const place = `${middle(at, values.length)} ${100 - height(value)}`;
    return at > 0 && values[at - 1] !== null ? `L${place}` : `M${place}h0`;
  };
  return svg("path", { class: "line", "--color": color, d: values.map(step).join("") });
}

/** @param {Series[]} series @param {Scale} scale */
function stackedBars(series, { height }) {
  const tops = series[0].values.map(() => 100);
  const width = 72 / tops.length;
  return series.map(({ color, values }) => {
    const bars = values.map((value, at) => {
      const [left, bottom] = [middle(at, tops.length) - width / 2, tops[at]];
      tops[at] -= height(value ?? 0);
      return `M${left} ${bottom}V${tops[at]}h${width}V${bottom}z`;
    });
    return svg("path", { class: "bars", "--color": color, d: bars.join("") });
  });
}

/**
 * Returns the chart's element, and how to give it data.
 * @param {"bars" | "lines"} kind @param {string} label @param {(value: number) => string} format
 * @param {string} nothing What it says while it has no value.
 */
export function chart(kind, label, format, nothing) {
  let [times, series] = [/** @type {number[]} */ ([]), /** @type {Series[]} */ ([])];
  /** The time that the user points at. @type {number | undefined} */
  let chosen;
  const [legend, axis, cursor] = ["legend", "axis", "cursor"].map((name) =>
    h("div", { class: name }),
  );
  const plot = h("div", {
    class: "plot",
    tabindex: 0,
    role: "img",
    "aria-label": `${label}. The arrow keys move through time.`,
    pointermove: (/** @type {PointerEvent} */ event) => {
      const { left, width } = plot.getBoundingClientRect();
      choose(times[Math.floor(((event.clientX - left) / width) * times.length)]);
    },
    keydown: (/** @type {KeyboardEvent} */ { key }) => {
      const move = { ArrowLeft: -1, ArrowRight: 1 }[key];
      if (move) choose(times[place() + move] ?? chosen);
    },
    focus: () => legend.setAttribute("aria-live", "polite"),
    blur: () => (legend.removeAttribute("aria-live"), choose(undefined)),
    pointerleave: () => choose(undefined),
  });

  const place = () => (chosen && times.includes(chosen) ? times.indexOf(chosen) : times.length - 1);

  /** @param {number | undefined} time */
  function choose(time) {
    chosen = time;
    const at = place();
    cursor.hidden = chosen === undefined;
    cursor.style.left = `${middle(at, times.length)}%`;
    const entry = (/** @type {Series} */ { name, color, values }) =>
      h(
        "span",
        { "--color": color },
        `${name} `,
        h("b", {}, values[at] === null ? "–" : format(values[at])),
      );
    fill(legend, ...series.map(entry), h("time", {}, clock(times[at])));
  }

  /** @param {number[]} newTimes @param {Series[]} newSeries */
  function show(newTimes, newSeries) {
    [times, series] = [newTimes, newSeries];
    const sums = times.map((_, at) => series.reduce((sum, it) => sum + (it.values[at] ?? 0), 0));
    const values =
      kind === "bars" ? sums : series.flatMap((it) => it.values).filter((it) => it !== null);
    if (values.some(Boolean)) {
      const scale = kind === "bars" ? linear(values) : logarithmic(values);
      const tick = (/** @type {number} */ it) =>
        h("div", { class: "tick", "--height": `${scale.height(it)}%` }, h("span", {}, format(it)));
      const marks =
        kind === "bars" ? stackedBars(series, scale) : series.map((it) => line(it, scale));
      const drawing = svg("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none" }, ...marks);
      fill(plot, ...scale.ticks.map(tick), cursor, drawing);
    } else {
      fill(plot, h("p", { class: "empty" }, nothing));
    }
    fill(
      axis,
      ...[0, times.length >> 1, times.length - 1].map((at) => h("span", {}, clock(times[at]))),
    );
    choose(chosen);
  }

  const element = h("div", { class: "chart" }, legend, plot, axis);
  return { element, show };
}
