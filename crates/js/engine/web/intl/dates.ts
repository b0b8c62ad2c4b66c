// `Intl.DateTimeFormat`.

import { INNER } from "../values.js";
import { CALENDARS, calendarsOf, patternsOf, rangesOf } from "./calendars.js";
import { momentOf, type Setting, tokensOf, writeDate } from "./date-parts.js";
import { writeRange } from "./date-ranges.js";
import { formatsOf } from "./number-parts.js";
import { choice, count, flag, type Given, matching, type Options, optionsOf, required, unnamed, unsupported, withoutUndefined } from "./options.js";
import { fillText, from, merged, type Part, textOfParts } from "./parts.js";
import { changeFields, patternFor, runsOf } from "./skeletons.js";
import { cached, shared, type Table, tableOf } from "./tables.js";
import { canonicalList, Chosen, isNumberingSystem, readMatcher, regionOf, subtagsOf } from "./tags.js";
import { zoneOf } from "./zones.js";

export const HOUR_CYCLES = ["h11", "h12", "h23", "h24"];
const HOUR_LETTERS = "KhHk";
const LENGTHS = ["full", "long", "medium", "short"];
const names = (letter: string) => ({ short: letter, long: letter.repeat(4), narrow: letter.repeat(5) });
const digits = (letter: string) => ({ numeric: letter, "2-digit": letter.repeat(2) });
/** The runs of a skeleton, for each value of each option. */
const FIELDS: Record<string, Table> = {
  weekday: names("E"),
  era: { ...names("G"), short: "GGG" },
  year: digits("y"),
  month: { ...digits("M"), ...names("M"), short: "MMM" },
  day: digits("d"),
  dayPeriod: names("B"),
  hour: digits("h"),
  minute: digits("m"),
  second: digits("s"),
  fractionalSecondDigits: { 1: "S", 2: "SS", 3: "SSS" },
  timeZoneName: { short: "z", long: "zzzz", shortOffset: "O", longOffset: "OOOO", shortGeneric: "v", longGeneric: "vvvv" },
};
const VALUES = Object.entries(FIELDS).map(([name, runs]) => [name, Object.keys(runs)] as const);

/** What a method of `Date` must show. */
export type Shown = "date" | "time" | "both";

export function hourCycleOf(tag: string): string {
  const [hours, region] = [shared("hours"), regionOf(tag)];
  return HOUR_CYCLES[HOUR_LETTERS.indexOf(hours[`${tag.split("-")[0]}-${region}`] ?? hours[region] ?? "H")];
}

function usualHour(locale: string, hour: string): string {
  return /[Hk]/.test(hour) ? "H" : runsOf(patternsOf(locale, "gregory").skeletons.hms).some((it) => it[0] === "K") ? "K" : "h";
}

function readFields(options: Options): Options {
  const fields: Options = { __proto__: null };
  for (const [name, values] of VALUES) {
    const value = name === "fractionalSecondDigits" ? count(name, options[name], 1, 3) : choice(options, name, values);
    if (value !== undefined) {
      fields[name] = value;
    }
  }
  return fields;
}

function withDefaults(fields: Options, shown: Shown | undefined): Options {
  const hasDate = shown !== "time" && (fields.weekday || fields.year || fields.month || fields.day);
  const hasTime = shown !== "date" && (fields.dayPeriod || fields.hour || fields.minute || fields.second || fields.fractionalSecondDigits);
  const date = shown !== "time" && { year: "numeric", month: "numeric", day: "numeric" };
  const time = shown && shown !== "date" && { hour: "numeric", minute: "numeric", second: "numeric" };
  return hasDate || hasTime ? fields : { ...fields, ...date, ...time };
}

/** The options that a pattern stands for. */
function fieldsIn(pattern: string): Options {
  const runs = runsOf(pattern).map((it) => it.replaceAll("L", "M").replace(/[ce]/g, "E").replace(/[KHk]/g, "h").replaceAll("b", "B").replace(/^([EBz])\1\1?$/, "$1").replace(/^GG?$/, "GGG"));
  const valueOf = (name: string, values: string[]) => values.find((it) => runs.includes(FIELDS[name][it]));
  const fields = Object.fromEntries(VALUES.map(([name, values]) => [name, valueOf(name, values)]));
  return { ...fields, fractionalSecondDigits: fields.fractionalSecondDigits && Number(fields.fractionalSecondDigits) };
}

/** The key has the arguments of `patternOf`. */
const knownPattern = cached((key: string): string => {
  const [locale, calendar, system, skeleton, isForRange] = key.split(" ");
  const pattern = patternFor(locale, patternsOf(locale, calendar, skeleton), skeleton, formatsOf(locale, system).symbols.decimal, isForRange === "true");
  const hour = /[KhHk]/.exec(skeleton)?.[0];
  return hour ? changeFields(pattern, (run) => run.replace(/[KhHk]/g, hour)) : pattern;
});

function patternOf({ locale, calendar, system }: Setting, skeleton: string, isForRange = false): string {
  return knownPattern(`${locale} ${calendar} ${system} ${skeleton} ${isForRange}`);
}

function styledPattern(setting: Setting, dateStyle: string | undefined, timeStyle: string | undefined, hour: string): string {
  const { dates, times, joints } = patternsOf(setting.locale, setting.calendar);
  const [length, time] = [LENGTHS.indexOf(dateStyle!), times[LENGTHS.indexOf(timeStyle!)]];
  if (dateStyle && !dates[length]) {
    unsupported(`a ${dateStyle} date of the ${setting.calendar} calendar in ${setting.locale}`);
  }
  const pattern = dateStyle && time ? fillText(joints[length], time, dates[length]) : (time ?? dates[length]);
  const skeleton = runsOf(pattern).join("");
  return !time || skeleton.includes(hour) ? pattern : patternOf(setting, skeleton.replace(/[abB]/g, "").replace(/[KhHk]/g, hour));
}

function timeOf(given: any): number {
  const unixMs = given === undefined ? Date.now() : Math.trunc(+given);
  if (!(Math.abs(unixMs) <= 8.64e15)) {
    throw new RangeError("Invalid time value");
  }
  return unixMs;
}

export class DateTimeFormat {
  #setting: Setting;
  #pattern: string;
  #options: Options;
  #format: ((date: unknown) => string) | undefined;

  /** Only the methods of `Date` can give the last two. */
  constructor(...[locales, given, key, wanted]: [...Given, key?: unknown, wanted?: Shown]) {
    const [chosen, options, shown] = [new Chosen(canonicalList(locales)), optionsOf(given, true), key === INNER ? wanted : undefined];
    const locale = chosen.base;
    readMatcher(options);
    const calendar = chosen.take("ca", matching(options, "calendar"), (it) => CALENDARS.includes(it)) ?? calendarsOf(locale)[0];
    const system = chosen.take("nu", matching(options, "numberingSystem"), isNumberingSystem) ?? tableOf(locale, "numbers").system;
    const [hour12, asked] = [flag(options, "hour12"), choice(options, "hourCycle", HOUR_CYCLES)];
    const forced = hour12 === undefined ? undefined : !hour12 ? "h23" : subtagsOf(locale).region === "JP" ? "h11" : "h12";
    const hourCycle = chosen.take("hc", forced ?? asked, (it) => HOUR_CYCLES.includes(it)) ?? hourCycleOf(locale);
    const { timeZone = "UTC" } = options;
    const [zone, fields, hour] = [zoneOf(`${timeZone}`), readFields(options), HOUR_LETTERS[HOUR_CYCLES.indexOf(hourCycle)]];
    choice(options, "formatMatcher", ["basic", "best fit"]);
    const [dateStyle, timeStyle] = [choice(options, "dateStyle", LENGTHS), choice(options, "timeStyle", LENGTHS)];
    this.#setting = { locale, calendar, system, zone };
    let hasHour = Boolean(timeStyle);
    if (dateStyle || timeStyle) {
      if (Object.keys(fields).length || (shown === "date" && timeStyle) || (shown === "time" && dateStyle)) {
        throw new TypeError("dateStyle and timeStyle do not go with this method, or with options for single fields");
      }
      this.#pattern = styledPattern(this.#setting, dateStyle, timeStyle, hour);
    } else {
      const all = withDefaults(fields, shown);
      hasHour = Boolean(all.hour);
      // As in Node, an option decides only between 12 and 24 for an hour that is shown by default.
      const letter = hasHour && !fields.hour && (forced ?? asked) ? usualHour(locale, hour) : hour;
      this.#pattern = patternOf(this.#setting, Object.keys(all).map((name) => FIELDS[name][all[name]]).join("").replaceAll("h", letter));
    }
    const hours = hasHour && { hourCycle, hour12: hourCycle < "h2" };
    this.#options = { locale: chosen.tag, calendar, numberingSystem: system, timeZone: zone.id, ...hours, dateStyle, timeStyle };
  }

  resolvedOptions(): Options {
    const options = this.#options;
    return withoutUndefined({ ...options, ...(!options.dateStyle && !options.timeStyle && fieldsIn(this.#pattern)) });
  }

  get format(): (date: unknown) => string {
    return (this.#format ??= unnamed((date: unknown) => plainText(this.#parts(timeOf(date)))));
  }

  formatToParts(date: unknown): Part[] {
    return merged(this.#parts(timeOf(date)));
  }

  formatRange(start: unknown, end: unknown): string {
    const parts = this.#range(start, end);
    return parts.every((it) => it.source === "shared") ? plainText(parts) : textOfParts(parts);
  }

  formatRangeToParts(start: unknown, end: unknown): Part[] {
    return merged(this.#range(start, end));
  }

  #parts(unixMs: number): Part[] {
    return writeDate(this.#setting, momentOf(this.#setting, unixMs), tokensOf(this.#pattern));
  }

  #range(start: unknown, end: unknown): Part[] {
    const [setting, times] = [this.#setting, [required("a start", start), required("an end", end)].map(timeOf)];
    const patterns = { own: this.#pattern, ranges: rangesOf(setting.locale, setting.calendar), joint: patternsOf(setting.locale, setting.calendar).rangeJoint, patternFor: (it: string) => patternOf(setting, it, true) };
    return writeRange(setting, patterns, momentOf(setting, times[0]), momentOf(setting, times[1])) ?? from("shared", this.#parts(times[0]));
  }
}

/** Node has a plain space for CLDR's narrow one, but only in the whole text of a single time. */
function plainText(parts: Part[]): string {
  return textOfParts(parts).replaceAll("\u202f", " ");
}
