// Writes the range between two times, as part 4 of Unicode's UTS 35 describes.

import { type Moment, type Setting, tokensOf, writeDate } from "./date-parts.js";
import { unsupported } from "./options.js";
import { fill, type Part } from "./parts.js";
import { changeFields, DAY, ERA, fieldOf, FRACTION, HOUR, MINUTE, MONTH, PERIOD, runsOf, WEEKDAY, YEAR, ZONE } from "./skeletons.js";
import type { Table } from "./tables.js";

export interface Patterns {
  own: string;
  ranges: Table;
  /** Joins a date to a range of times. */
  joint: string;
  patternFor: (skeleton: string) => string;
}

const LETTERS: Table = { [ERA]: "G", [YEAR]: "y", [MONTH]: "M", [DAY]: "d", [PERIOD]: "a", [HOUR]: "h", [MINUTE]: "m" };

const widthsOf = (skeleton: string): Table => Object.fromEntries(runsOf(skeleton).map((run) => [run[0], run.length]));
const usual = (skeleton: string) => skeleton.replaceAll("K", "h").replaceAll("k", "H").replaceAll("z", "v").replace(/[ab]/g, "");

/** The skeleton of CLDR's that has the same fields, in the nearest widths. */
function nearest(ranges: Table, skeleton: string): string | undefined {
  const wanted = widthsOf(usual(skeleton));
  let [best, least] = [undefined as string | undefined, Infinity];
  for (const key in ranges) {
    const own = widthsOf(key);
    if (ranges[key] && Object.keys(own).length === Object.keys(wanted).length) {
      const distance = Object.keys(own).reduce((sum, it) => sum + (it === "M" && own.M > 2 !== wanted.M > 2 && wanted.M ? 256 : Math.abs(own[it] - wanted[it])), 0);
      [best, least] = distance < least ? [key, distance] : [best, least];
    }
  }
  return best;
}

/** The pattern for ends that first differ in this field. */
function rangePattern(ranges: Table, skeleton: string, field: number, best = nearest(ranges, skeleton)): string | undefined {
  const own = best && ranges[best];
  const pattern = own && ((field === PERIOD ? own.B : undefined) ?? own[LETTERS[field]] ?? (field === PERIOD || field === HOUR ? (own.h ?? own.H) : undefined));
  if (!pattern) {
    return undefined;
  }
  const [wanted, listed] = [widthsOf(usual(skeleton)), widthsOf(best)];
  return changeFields(pattern, (run) => {
    const key = run[0] === "L" ? "M" : run[0];
    const letter = [..."zKk"].find((it) => skeleton.includes(it) && usual(it) === key) ?? run[0];
    return letter.repeat(run.length === listed[key] ? Math.max(run.length, wanted[key]) : run.length);
  });
}

/** What comes twice belongs to an end, with all that lies between. */
function withSources(parts: Part[]): Part[] {
  const twice = parts.filter(({ type }) => type !== "literal" && parts.filter((it) => it.type === type).length > 1);
  const firsts = twice.filter((part) => parts.find((it) => it.type === part.type) === part);
  const isWithin = (at: number, fields: Part[]) => fields.length && at >= parts.indexOf(fields[0]) && at <= parts.indexOf(fields.at(-1)!);
  return parts.map((part, at) => ({ ...part, source: isWithin(at, firsts) ? "startRange" : isWithin(at, twice.filter((it) => !firsts.includes(it))) ? "endRange" : "shared" }));
}

/** Gives nothing if both ends look the same. */
export function writeRange(setting: Setting, { own, ranges, joint, patternFor }: Patterns, start: Moment, end: Moment): Part[] | undefined {
  const runs = runsOf(own).sort((one, other) => fieldOf(one) - fieldOf(other));
  if (runs.includes("BBBB")) {
    unsupported("a range with a long part of the day");
  }
  const field = start.values.findIndex((it, at) => at !== WEEKDAY && it !== end.values[at]);
  const finest = Math.max(...runs.map(fieldOf).map((it) => (it === WEEKDAY ? DAY : it === ZONE ? ERA : it)));
  if (field < 0 || field > Math.min(finest, FRACTION)) {
    return undefined;
  }
  const write = (moment: Moment, pattern: string) => writeDate(setting, moment, tokensOf(pattern));
  const inFull = (pattern: string) => fill(ranges.intervalFormatFallback, [write(start, pattern), write(end, pattern)]);
  const shortened = (pattern: string) => {
    const tokens = tokensOf(pattern);
    const cut = tokens.findIndex(({ type, value }, at) => type !== "literal" && tokens.slice(0, at).some((it) => it.type === type && it.value[0] === value[0]));
    return cut < 0 ? write(start, pattern) : [...writeDate(setting, start, tokens.slice(0, cut)), ...writeDate(setting, end, tokens.slice(cut))];
  };
  // Node leaves an offset out wherever it makes a new pattern for the time.
  const [date, time] = [runs.filter((it) => fieldOf(it) <= DAY).join(""), runs.filter((it) => fieldOf(it) > DAY && it[0] !== "O").join("")];
  const [plainDate, plainTime] = [date.replace(/d+|(?<!M)MM(?!M)|(?<!E)EEE(?!E)/g, (it) => it[0]), time.replace(/[ab]/g, "").replace(/([hHkKmzv])\1+/g, "$1")];
  const lacks = (it: number) => !runs.some((run) => fieldOf(run) === it && run[0] !== "L");
  // The fields from the one that differs down to the day.
  const added = [DAY, MONTH, YEAR, ERA].filter((it) => lacks(field) && it >= field && lacks(it)).map((it) => LETTERS[it]).join("");
  const whole = runs.join("");
  if (!time) {
    const best = nearest(ranges, plainDate);
    const extended = ["", LETTERS[field], added].flatMap((it) => [it + best, undefined].map((key) => rangePattern(ranges, it + plainDate, field, key)));
    const pattern = best && extended.find(Boolean);
    return withSources(pattern ? shortened(pattern) : inFull(patternFor(whole)));
  }
  if (field <= DAY) {
    return withSources(inFull(patternFor(date ? (nearest(ranges, plainTime) ? added : "") + whole : `${field === ERA ? "G" : ""}yMd${time}`)));
  }
  const pattern = field <= MINUTE && rangePattern(ranges, plainTime, field);
  const times = pattern ? shortened(pattern) : inFull(patternFor(date ? plainTime : whole));
  return withSources(date ? fill(tokensOf(joint).map((it) => it.value).join(""), [times, write(start, patternFor(pattern ? date : plainDate))]) : times);
}
