// Finds a locale's pattern for a skeleton, which lists the wanted fields. Part 4 of Unicode's UTS 35 describes the matching.

import { unsupported } from "./options.js";
import { fillText } from "./parts.js";
import { cached, type Table, tableOf } from "./tables.js";

/** The letters of each field, from the era to the zone. */
const FIELDS = ["G", "yYurU", "ML", "Eec", "d", "abB", "hKHk", "m", "s", "S", "zOvZ"];
const [ERA, YEAR, MONTH, WEEKDAY, DAY, PERIOD, HOUR, MINUTE, SECOND, FRACTION, ZONE] = FIELDS.keys();
const APPENDED = ["Era", "Year", "Month", "Day-Of-Week", "Day", "", "Hour", "Minute", "Second", "", "Timezone"];
const FIELD_NAMES = ["era", "year", "month", "weekday", "day", "dayperiod", "hour", "minute", "second", "", "zone"];
const DATE_MASK = (1 << PERIOD) - 1;
/** How far a letter is from the first of its field. */
const REMOTENESS: Table = { Y: 1, u: 2, r: 3, L: 1, e: 1, c: 2, b: 1, B: 3, K: 1, H: 10, k: 11, O: 1, Z: 1, v: 2 };
const [EXTRA, MISSING] = [0x10000, 0x1000];

/** A run of one letter for each field that it has. */
type Skeleton = (string | undefined)[];

interface Candidate {
  skeleton: Skeleton;
  ranks: number[];
  pattern: string;
  /** Whether CLDR gives the pattern for this very skeleton. */
  isListed: boolean;
}

/** Calls `change` with each run of a letter that is not quoted. */
export function changeFields(pattern: string, change: (run: string) => string): string {
  return pattern.replace(/'[^']*'|([a-zA-Z])\1*/g, (run, letter) => (letter ? change(run) : run));
}

export function fieldOf(run: string): number {
  return FIELDS.findIndex((it) => it.includes(run[0]));
}

export function runsOf(pattern: string): string[] {
  return pattern.replace(/'[^']*'/g, " ").match(/([a-zA-Z])\1*/g) ?? [];
}

function parse(text: string): Skeleton {
  const skeleton: Skeleton = FIELDS.map(() => undefined);
  runsOf(text).forEach((run) => (skeleton[fieldOf(run)] = run));
  if (skeleton[MINUTE] && skeleton[FRACTION]) {
    skeleton[SECOND] ??= "s";
  }
  if (skeleton[HOUR]) {
    skeleton[PERIOD] = /[hK]/.test(skeleton[HOUR]) ? (skeleton[PERIOD] ?? "a") : undefined;
  }
  return skeleton;
}

/** Positive for digits, and negative for a name. Forms that are alike have ranks that are near. */
function rankOf(run: string | undefined): number {
  if (!run) {
    return 0;
  }
  const apart = 16 * (REMOTENESS[run[0]] ?? 0);
  const isName = "GUEabBzOvZ".includes(run[0]) || (run.length > 2 && "MLec".includes(run[0]));
  return isName ? -apart - (run.length === 4 ? 0x104 : run.length === 5 ? 0x101 : run.length === 6 ? 0x102 : 0x103) : 0x100 + apart + run.length;
}

const baseOf = (skeleton: Skeleton) => skeleton.map((run) => run && (rankOf(run) > 0 || run.length < 4 ? run[0].repeat(rankOf(run) < 0 && "MLec".includes(run[0]) ? 3 : 1) : run)).join("");

const candidatesOf = cached((patterns: Table): Candidate[] => {
  const [all, bases] = [new Map<string, Candidate>(), new Set<string>()];
  const add = (text: string, pattern: string, isListed: boolean) => {
    const skeleton = parse(text);
    const key = skeleton.join("");
    if (isListed ? !all.get(key)?.isListed : !bases.has(baseOf(skeleton)) && bases.add(baseOf(skeleton))) {
      all.set(key, { skeleton, ranks: skeleton.map(rankOf), pattern, isListed });
    }
  };
  [..."GyMEdaHmsSv", ...patterns.times, ...patterns.dates].filter(Boolean).forEach((it) => add(it, it, false));
  Object.keys(patterns.skeletons).forEach((it) => add(it, patterns.skeletons[it], true));
  return [...all].sort(([one], [other]) => one.charCodeAt(0) - other.charCodeAt(0)).map(([, it]) => it);
});

/** The nearest pattern for the fields in the mask, with the mask of those that it lacks. */
function nearest(patterns: Table, wanted: Skeleton, mask: number): [best: Candidate, missing: number, isExact: boolean] {
  const ranks = wanted.map((run, field) => (mask & (1 << field) ? rankOf(run) : 0));
  let [best, least, bestMissing] = [candidatesOf(patterns)[0], Infinity, 0];
  for (const candidate of candidatesOf(patterns)) {
    let [distance, missing] = [0, 0];
    for (let field = 0; field <= ZONE && distance <= least; field++) {
      const own = candidate.ranks[field];
      if (own !== ranks[field]) {
        distance += !ranks[field] ? EXTRA : own ? Math.abs(own - ranks[field]) : MISSING;
        missing |= own ? 0 : 1 << field;
      }
    }
    if (distance < least || (distance === least && missing > bestMissing)) {
      [best, least, bestMissing] = [candidate, distance, missing];
    }
  }
  return [best, bestMissing, least < EXTRA && !bestMissing];
}

/** Gives a pattern's fields the wanted widths, except where the locale has chosen another for that width. The fields in the mask `fixed` keep theirs. */
function adjusted({ pattern, skeleton, isListed }: Candidate, wanted: Skeleton, fixed: number): string {
  return changeFields(pattern, (run) => {
    const field = fieldOf(run);
    const asked = wanted[field];
    if (!asked) {
      return run;
    }
    const [length, listed] = [asked[0] === "E" ? Math.max(asked.length, 3) : asked.length, skeleton[field]];
    const isChosen = isListed && (listed?.length === length || rankOf(run) > 0 !== rankOf(listed) > 0);
    const letter = [YEAR, MONTH, WEEKDAY, HOUR].includes(field) ? run[0] : asked[0];
    return letter.repeat(isChosen || fixed & (1 << field) ? run.length : length);
  });
}

function appending(locale: string, patterns: Table, wanted: Skeleton, mask: number, decimal: string, fixed: number): string {
  if (!wanted.some((run, field) => run && mask & (1 << field))) {
    return "";
  }
  let [best, missing] = nearest(patterns, wanted, mask);
  let pattern = adjusted(best, wanted, fixed);
  while (missing) {
    if (missing & (1 << FRACTION) && wanted[SECOND] && !(missing & (1 << SECOND))) {
      pattern = changeFields(pattern, (run) => (run[0] === "s" ? run + decimal + wanted[FRACTION] : run));
      missing &= ~(1 << FRACTION);
      continue;
    }
    const [next, left] = nearest(patterns, wanted, missing);
    const field = 31 - Math.clz32(missing & ~left);
    const joint = patterns.appended[APPENDED[field]] ?? unsupported("a part of the day without its hour, or a fraction without its second");
    pattern = fillText(joint, pattern, adjusted(next, wanted, fixed), `'${tableOf(locale, "fields")[FIELD_NAMES[field]]}'`);
    missing = left;
  }
  return pattern;
}

/** `decimal` goes before a fraction of a second. In a range, the locale decides how wide the hour is. */
export function patternFor(locale: string, patterns: Table, skeleton: string, decimal: string, isForRange: boolean): string {
  const [wanted, fixed] = [parse(skeleton), (1 << MINUTE) | (1 << SECOND) | (isForRange ? 1 << HOUR : 0)];
  if (wanted[ERA] && wanted[MONTH] && wanted[WEEKDAY] && !wanted[YEAR] && !wanted[DAY]) {
    unsupported("an era with a month and a weekday, but no year or day");
  }
  const [best, , isExact] = nearest(patterns, wanted, -1);
  if (isExact) {
    return adjusted(best, wanted, fixed);
  }
  const [date, time] = [DATE_MASK, ~DATE_MASK].map((mask) => appending(locale, patterns, wanted, mask, decimal, fixed));
  const style = wanted[MONTH]?.length === 4 ? (wanted[WEEKDAY] ? 0 : 1) : wanted[MONTH]?.length === 3 ? 2 : 3;
  return date && time ? fillText(patterns.joints[style], time, date) : date || time;
}

export { DAY, ERA, FRACTION, HOUR, MINUTE, MONTH, PERIOD, SECOND, WEEKDAY, YEAR, ZONE };
