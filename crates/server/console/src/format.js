// Numbers, times and users' text, as people read them.

const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const short = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
const rough = new Intl.NumberFormat("en", { maximumSignificantDigits: 2 });

/** @param {number} value */
export const count = (value) => compact.format(value);

/** @param {number} value */
export const rate = (value) => `${count(value)}/s`;

/** @param {number} number @param {string} noun */
export const plural = (number, noun) =>
  `${number.toLocaleString("en")} ${noun}${number === 1 ? "" : "s"}`;

/** Rounds down, so that only all is 100%. @param {number} part @param {number} whole */
export const percent = (part, whole) =>
  part === whole ? "100%" : `${(Math.floor((part * 1000) / whole) / 10).toFixed(1)}%`;

/** @param {number} us */
export function micros(us) {
  if (us < 1000) return `${rough.format(us)} µs`;
  return us < 1e6 ? `${rough.format(us / 1000)} ms` : `${rough.format(us / 1e6)} s`;
}

/** @param {number} size */
export function bytes(size) {
  const power = Math.min(4, Math.floor(Math.log2(size || 1) / 10));
  return `${short.format(size / 1024 ** power)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

/** @param {number} seconds */
export function span(seconds) {
  if (seconds < 60) return `${Math.floor(seconds)} s`;
  if (seconds < 3600) return `${Math.floor(seconds / 60)} min`;
  return seconds < 172_800
    ? `${Math.floor(seconds / 3600)} h`
    : `${Math.floor(seconds / 86_400)} days`;
}

const clockFormat = new Intl.DateTimeFormat("en-GB", { timeStyle: "medium" });
const dateFormat = new Intl.DateTimeFormat("en-GB", { dateStyle: "medium", timeStyle: "short" });

/** @param {number} unixMs */
export const clock = (unixMs) => clockFormat.format(unixMs);

/** @param {number} unixMs */
export const date = (unixMs) => dateFormat.format(unixMs);

/** @param {string} name In snake case. */
export const words = (name) => name[0].toUpperCase() + name.slice(1).replaceAll("_", " ");

/** Spells out the characters that could hide or reorder others. @param {string} text */
export const visible = (text) =>
  text.replace(/(?!\t)[\p{Cc}\p{Bidi_Control}]/gu, (it) => `\\u{${it.charCodeAt(0).toString(16)}}`);
