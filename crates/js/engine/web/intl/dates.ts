// `Intl.DateTimeFormat`, in en-US and any time zone.

import { native } from "../native.js";
import { textOf } from "../values.js";
import { choice, localeOf, type Locales, type Options, requireEnglish, requireUsual, unsupported } from "./options.js";

const USUAL = { calendar: "gregory", dayPeriod: undefined, era: undefined, fractionalSecondDigits: undefined, numberingSystem: "latn", timeZoneName: undefined };
const MONTHS = "January February March April May June July August September October November December".split(" ");
const WEEKDAYS = "Sunday Monday Tuesday Wednesday Thursday Friday Saturday".split(" ");

const DATE = { year: "numeric", month: "numeric", day: "numeric" };
const TIME = { hour: "numeric", minute: "2-digit", second: "2-digit" };
const DATE_STYLES: Options = {
  full: { ...DATE, weekday: "long", month: "long" },
  long: { ...DATE, month: "long" },
  medium: { ...DATE, month: "short" },
  short: { ...DATE, year: "2-digit" },
};
const TIME_STYLES: Options = { medium: TIME, short: { ...TIME, second: undefined } };

/** What is shown if no field is asked for. A date's method for one half also adds that half to the other. */
export type Shown = "date" | "time" | "both" | "any";

function fieldsOf(options: Options, shown: Shown): Options {
  const [dateStyle, timeStyle] = [choice(options.dateStyle, ...Object.keys(DATE_STYLES)), choice(options.timeStyle, ...Object.keys(TIME_STYLES))];
  const fields: Options = {
    weekday: choice(options.weekday, "long", "short"),
    month: choice(options.month, "numeric", "2-digit", "long", "short"),
    ...Object.fromEntries(["year", "day", "hour", "minute", "second"].map((name) => [name, choice(options[name], "numeric", "2-digit")])),
  };
  const [hasDate, hasTime] = [fields.weekday || fields.year || fields.month || fields.day, fields.hour || fields.minute || fields.second];
  if (dateStyle || timeStyle) {
    if (hasDate || hasTime || (dateStyle && shown === "time") || (timeStyle && shown === "date")) {
      throw new TypeError("dateStyle and timeStyle go with no field, and not with the other half's method");
    }
    return { ...DATE_STYLES[dateStyle!], ...TIME_STYLES[timeStyle!] };
  }
  const isBare = !hasDate && !hasTime;
  const [addsDate, addsTime] = [shown === "date" ? !hasDate : shown !== "time" && isBare, shown === "time" ? !hasTime : shown === "both" && isBare];
  return { ...fields, ...(addsDate && DATE), ...(addsTime && TIME) };
}

function number(value: number, style: string | undefined): string {
  return !style ? "" : style === "2-digit" ? `${value % 100}`.padStart(2, "0") : `${value}`;
}

function word(name: string, style: string | undefined): string {
  return style === "long" ? name : style === "short" ? name.slice(0, 3) : "";
}

function list(between: string, ...parts: string[]): string {
  return parts.filter(Boolean).join(between);
}

function formatDate(local: Date, fields: Options): string {
  const counted = local.getUTCFullYear();
  const [year, day] = [number(counted > 0 ? counted : 1 - counted, fields.year), number(local.getUTCDate(), fields.day)];
  const month = word(MONTHS[local.getUTCMonth()], fields.month);
  const date = month ? list(day ? ", " : " ", list(" ", month, day), year) : list("/", number(local.getUTCMonth() + 1, fields.month), day, year);
  return list(", ", word(WEEKDAYS[local.getUTCDay()], fields.weekday), date);
}

function formatTime(local: Date, { hour, minute, second, hour12 }: Options): string {
  const hours = local.getUTCHours();
  const first = hour12 ? number(hours % 12 || 12, hour) : number(hours, "2-digit");
  const clock = list(":", first, number(local.getUTCMinutes(), minute && "2-digit"), number(local.getUTCSeconds(), second && "2-digit"));
  return hour12 ? `${clock} ${hours < 12 ? "AM" : "PM"}` : clock;
}

export class DateTimeFormat {
  #options: Options;

  constructor(locales?: Locales, options: Options = {}, shown: Shown = "any") {
    const [locale, fields, timeZone] = [localeOf(locales), fieldsOf(options, shown), textOf(options.timeZone ?? "UTC")];
    requireEnglish(locale, "dates");
    requireUsual(options, USUAL);
    const { weekday, year, month, day, hour, minute, second } = fields;
    if ((year && day && !month) || (weekday && (year || month || day) && !(month && day)) || (minute && !hour) || (second && !minute)) {
      unsupported("a date or a time with a gap among its fields");
    }
    if (timeZone !== "UTC" && native.zone_offset(timeZone, 0) === undefined) {
      unsupported(`the time zone ${timeZone}`);
    }
    const hour12 = Boolean(options.hour12 ?? choice(options.hourCycle, "h12", "h23") !== "h23");
    this.#options = { locale, calendar: "gregory", numberingSystem: "latn", timeZone, ...fields, ...(hour && { hour12 }) };
  }

  resolvedOptions(): Options {
    return Object.fromEntries(Object.entries(this.#options).filter(([, value]) => value !== undefined));
  }

  format = (given: unknown = Date.now()): string => {
    const [options, unixMs] = [this.#options, new Date(Number(given)).getTime()];
    if (Number.isNaN(unixMs)) {
      throw new RangeError("Invalid time value");
    }
    const local = new Date(unixMs + (options.timeZone === "UTC" ? 0 : 1000 * native.zone_offset(options.timeZone, unixMs)!));
    const between = options.month === "long" ? " at " : options.weekday && !options.day ? " " : ", ";
    return list(between, formatDate(local, options), options.hour ? formatTime(local, options) : "");
  };
}
