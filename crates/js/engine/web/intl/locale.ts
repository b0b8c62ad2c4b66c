// `Intl.Locale`.

import { native } from "../native.js";
import { calendarsOf } from "./calendars.js";
import { HOUR_CYCLES, hourCycleOf } from "./dates.js";
import { choice, flag, matching, type Options, optionsOf } from "./options.js";
import { shared, tableOf } from "./tables.js";
import { canonical, likely, longestStart, regionOf, split, subtagsOf, tagOf, TAGS } from "./tags.js";
import { CASES_FIRST, COLLATIONS } from "./text.js";

const DAYS = ["sun", "mon", "tue", "wed", "thu", "fri", "sat", "sun"];

export class Locale {
  #tag: string;

  constructor(given: unknown, ...[more]: unknown[]) {
    const [tag, options] = [tagOf(given), optionsOf(more, true)];
    const own = subtagsOf(tag);
    const subtags = [
      matching(options, "language", /^([a-z]{2,3}|[a-z]{5,8})$/i) ?? own.language,
      matching(options, "script", /^[a-z]{4}$/i) ?? own.script,
      matching(options, "region", /^([a-z]{2}|\d{3})$/i) ?? own.region,
      own.variants,
    ];
    const { base, keywords, join } = split(tag);
    const changed = join({
      ...keywords,
      ca: matching(options, "calendar") ?? keywords.ca,
      co: matching(options, "collation") ?? keywords.co,
      fw: matching(options, "firstDayOfWeek", /^([0-7]|[a-z\d]{3,8}(-[a-z\d]{3,8})*)$/i)?.replace(/^\d$/, (it) => DAYS[Number(it)]) ?? keywords.fw,
      hc: choice(options, "hourCycle", HOUR_CYCLES) ?? keywords.hc,
      kf: choice(options, "caseFirst", CASES_FIRST) ?? keywords.kf,
      kn: flag(options, "numeric")?.toString() ?? keywords.kn,
      nu: matching(options, "numberingSystem") ?? keywords.nu,
    });
    this.#tag = canonical(subtags.filter(Boolean).join("-") + changed.slice(base.length));
    TAGS.set(this, this.#tag);
  }

  toString(): string {
    return this.#tag;
  }

  maximize(): Locale {
    return new Locale(likely(this.#tag, true));
  }

  minimize(): Locale {
    return new Locale(likely(this.#tag, false));
  }

  getCalendars(): string[] {
    return this.#own("ca") ?? [...calendarsOf(this.#tag)];
  }

  getCollations(): string[] {
    return this.#own("co") ?? COLLATIONS.filter((it) => native.has_collation(longestStart(this.#tag) ?? "und", it));
  }

  getHourCycles(): string[] {
    return this.#own("hc") ?? [hourCycleOf(this.#tag)];
  }

  getNumberingSystems(): string[] {
    return this.#own("nu") ?? [tableOf(longestStart(this.#tag) ?? "en", "numbers").system];
  }

  getTimeZones(): string[] | undefined {
    const { region } = subtagsOf(this.#tag);
    return region === undefined ? undefined : [...(shared("regionZones")[region] ?? [])];
  }

  getTextInfo(): Options {
    return { direction: /^\w{2,3}\b/.test(this.#tag) && native.is_right_to_left(this.#tag) ? "rtl" : "ltr" };
  }

  getWeekInfo(): Options {
    const [{ fw }, weeks] = [split(this.#tag).keywords, shared("weeks")];
    const region = regionOf(this.#tag);
    const [first, start, end] = ["firstDay", "weekendStart", "weekendEnd"].map((it) => DAYS.lastIndexOf(weeks[it][region] ?? weeks[it]["001"]));
    return { firstDay: DAYS.includes(fw!) ? DAYS.lastIndexOf(fw!) : first, weekend: [...new Set([start, end])].sort() };
  }

  #own(key: string): string[] | undefined {
    const value = split(this.#tag).keywords[key];
    return value === undefined ? undefined : [value];
  }

  static {
    const getter = (name: string, read: (locale: Locale, tag: string) => unknown) => {
      const own = {
        get [name](): unknown {
          return read(this as any, (this as unknown as Locale).#tag);
        },
      };
      Object.defineProperty(this.prototype, name, { ...Object.getOwnPropertyDescriptor(own, name), enumerable: false });
    };
    getter("baseName", (_, tag) => split(tag).base);
    getter("numeric", (_, tag) => split(tag).keywords.kn === "");
    for (const name of ["language", "script", "region"]) {
      getter(name, (_, tag) => subtagsOf(tag)[name]);
    }
    for (const [name, key] of Object.entries({ calendar: "ca", caseFirst: "kf", collation: "co", firstDayOfWeek: "fw", hourCycle: "hc", numberingSystem: "nu" })) {
      getter(name, (_, tag) => split(tag).keywords[key]);
    }
    // Node still has the older form of each `get` method.
    for (const name of Object.getOwnPropertyNames(this.prototype).filter((it) => it.startsWith("get"))) {
      getter(name[3].toLowerCase() + name.slice(4), (locale) => Reflect.get(locale, name).call(locale));
    }
  }
}
