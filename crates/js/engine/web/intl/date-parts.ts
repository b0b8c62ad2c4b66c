// Writes a time by a pattern.

import { native } from "../native.js";
import { inSystem } from "./number-parts.js";
import { unsupported } from "./options.js";
import { literal, type Part } from "./parts.js";
import { DAY, ERA, fieldOf, MONTH, YEAR } from "./skeletons.js";
import { cached, shared, tableOf } from "./tables.js";
import { longestStart } from "./tags.js";
import { type Zone, zoneName } from "./zones.js";

const DAY_MS = 86_400_000;
/** The calendar repeats after 400 years. */
const CYCLE_MS = 146_097 * DAY_MS;
const TYPES = ["era", "year", "month", "weekday", "day", "dayPeriod", "hour", "minute", "second", "fractionalSecond", "timeZoneName"];

export interface Setting {
  locale: string;
  calendar: string;
  system: string;
  zone: Zone;
}

export interface Moment {
  unixMs: number;
  localDay: number;
  /** By field, as in skeletons.ts. The era is a number only in the Gregorian calendar. */
  values: (number | string)[];
}

/** A pattern's literals, and the runs of its fields. */
export const tokensOf = cached((pattern: string): Part[] =>
  (pattern.match(/([a-zA-Z])\1*|(?:'[^']*'|[^a-zA-Z'])+/g) ?? []).map((token) =>
    /^[a-zA-Z]/.test(token) ? { type: TYPES[fieldOf(token)], value: token } : literal(token.replace(/'(')?/g, "$1")),
  ),
);

export function momentOf({ locale, calendar, zone }: Setting, unixMs: number): Moment {
  const localMs = unixMs + 1000 * zone.at(unixMs)[0];
  // An offset may lead out of the range of `Date`.
  const cycles = Math.trunc(localMs / CYCLE_MS);
  const [date, localDay] = [new Date(localMs - cycles * CYCLE_MS), Math.floor(localMs / DAY_MS)];
  const [year, hour] = [date.getUTCFullYear() + 400 * cycles, date.getUTCHours()];
  const values: Moment["values"] = [year > 0 ? 1 : 0, year > 0 ? year : 1 - year, date.getUTCMonth() + 1, date.getUTCDay(), date.getUTCDate()];
  if (calendar !== "gregory" && calendar !== "iso8601") {
    [values[YEAR], values[MONTH], values[DAY]] = native.calendar_date(calendar, localDay);
    values[ERA] = native.calendar_field(calendar, localDay, locale, "G");
  }
  values.push(hour < 12 ? 0 : 1, hour, date.getUTCMinutes(), date.getUTCSeconds(), date.getUTCMilliseconds());
  return { unixMs, localDay, values };
}

/** Such as "in the morning". It is noon only if the minutes and seconds that are shown are zero. */
function periodOf(locale: string, hour: number, isOnTheHour: boolean): string[] {
  const all = shared("dayPeriods");
  const rules: Record<string, number[]> = all[longestStart(locale, (it) => it in all) ?? "und"];
  const within = Object.keys(rules).filter((name) => {
    const [from, before] = rules[name];
    return from < before ? hour >= from && hour < before : hour >= from || hour < before;
  });
  return hour === 12 && isOnTheHour && rules.noon ? ["noon", ...within] : within;
}

function writeField({ locale, calendar, system, zone }: Setting, { unixMs, localDay, values }: Moment, run: string, tokens: Part[]): string {
  const [letter, value, width] = [run[0], values[fieldOf(run)] as number, Math.max(run.length - 3, 0)];
  const digits = (number: number) => inSystem(system, `${number}`.padStart(run.length, "0"));
  const names = (key: string) => tableOf(locale, "dateNames")[key][width];
  switch (letter) {
    case "G":
      return calendar === "gregory" ? names("G")[value] : calendar === "iso8601" ? "" : native.calendar_field(calendar, localDay, locale, run);
    case "y":
    case "Y":
      return digits(run.length === 2 ? value % 100 : value);
    case "M":
    case "L":
      return run.length < 3 ? digits(value) : calendar === "gregory" ? names(letter)[value - 1] : native.calendar_field(calendar, localDay, locale, run);
    case "E":
    case "e":
    case "c":
      return names(letter === "c" ? "c" : "E")[value];
    case "a":
    case "b":
    case "B": {
      const [hour, minute, second] = values.slice(-4) as number[];
      const isOnTheHour = !tokens.some(({ type }) => (type === "minute" && minute) || (type === "second" && second));
      return [...(letter === "B" ? periodOf(locale, hour, isOnTheHour) : []), value ? "pm" : "am"].map((it) => names("B")[it]).find(Boolean);
    }
    case "h":
      return digits(value % 12 || 12);
    case "K":
      return digits(value % 12);
    case "k":
      return digits(value || 24);
    case "d":
    case "H":
    case "m":
    case "s":
      return digits(value);
    case "S":
      return digits(Math.floor(value / 10 ** (3 - run.length)));
    case "z":
    case "O":
    case "v":
    case "Z":
      return zoneName(locale, system, zone, unixMs, run);
    default:
      return unsupported(`the field ${run} of a date in ${locale}`);
  }
}

export function writeDate(setting: Setting, moment: Moment, tokens: Part[]): Part[] {
  return tokens.map(({ type, value }) => ({ type, value: type === "literal" ? value : writeField(setting, moment, value, tokens) }));
}
