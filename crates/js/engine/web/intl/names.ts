// `Intl.DisplayNames`.

import { oneOf } from "../values.js";
import { checked, choice, type Options, optionsOf, required, STYLES } from "./options.js";
import { fillText } from "./parts.js";
import { tableOf } from "./tables.js";
import { canonical, canonicalList, Chosen, readMatcher, subtagsOf } from "./tags.js";

const FIELDS = ["era", "year", "quarter", "month", "weekOfYear", "weekday", "day", "dayPeriod", "hour", "minute", "second", "timeZoneName"];
/** CLDR's words, where they are not JavaScript's. */
const KEYS = new Map(Object.entries({ weekOfYear: "week", dayPeriod: "dayperiod", timeZoneName: "zone", gregory: "gregorian", ethioaa: "ethiopic-amete-alem" }));

export class DisplayNames {
  #options: Options;

  constructor(locales: unknown, given: unknown) {
    const [{ base: locale }, options] = [new Chosen(canonicalList(locales)), optionsOf(given)];
    readMatcher(options);
    const style = choice(options, "style", STYLES) ?? "long";
    const type = required("type", choice(options, "type", ["language", "region", "script", "currency", "calendar", "dateTimeField"]));
    const fallback = choice(options, "fallback", ["code", "none"]) ?? "code";
    const languageDisplay = choice(options, "languageDisplay", ["dialect", "standard"]) ?? "dialect";
    this.#options = { locale, style, type, fallback, ...(type === "language" && { languageDisplay }) };
  }

  resolvedOptions(): Options {
    return { ...this.#options };
  }

  of(given: unknown): string | undefined {
    const [{ locale, style, type }, text] = [this.#options, `${given}`];
    switch (type) {
      case "language":
        return this.#language(canonical(checked(type, text, /^(?!.*-.-)/)));
      case "region":
        return this.#name("regions", checked(type, text, /^([a-z]{2}|\d{3})$/i));
      case "script":
        return this.#name("scripts", checked(type, text, /^[a-z]{4}$/i));
      case "currency": {
        const code = checked(type, text, /^[a-z]{3}$/i).toUpperCase();
        return tableOf(locale, "currencyNames")[code]?.name ?? this.#fallback(code);
      }
      case "calendar": {
        const code = checked(type, text, /^[a-z\d]{3,8}(-[a-z\d]{3,8})*$/i).toLowerCase();
        return this.#find("calendars", KEYS.get(code) ?? code) ?? this.#fallback(text);
      }
      default:
        return tableOf(locale, "fields")[(KEYS.get(oneOf(text, FIELDS, RangeError)) ?? text) + (style === "long" ? "" : `-${style}`)];
    }
  }

  #fallback(code: string): string | undefined {
    return this.#options.fallback === "code" ? code : undefined;
  }

  #find(table: string, code: string): string | undefined {
    const names = tableOf(this.#options.locale, table);
    return (code !== "base" && ((this.#options.style !== "long" && names[`${code}-alt-short`]) || names[code])) || undefined;
  }

  #name(table: string, code: string): string | undefined {
    return this.#find(table, code) ?? this.#fallback(code);
  }

  #language(tag: string): string | undefined {
    const { language, script, region, variants } = subtagsOf(tag);
    const dialect = this.#options.languageDisplay === "dialect" ? [script, region].filter(Boolean) : [];
    const named = this.#find("languages", [language, ...dialect].join("-")) ? dialect : [];
    const name = this.#name("languages", [language, ...named].join("-"));
    const details = [["scripts", script], ["regions", region], ...(variants?.toUpperCase().split("-") ?? []).map((it) => ["variants", it])]
      .filter(([, code]) => code && !named.includes(code))
      .map(([table, code]) => this.#name(table!, code!));
    if (!name || !details.length || details.includes(undefined)) {
      return details.length ? undefined : name;
    }
    const { localePattern, localeSeparator } = tableOf(this.#options.locale, "calendars");
    const [round, square] = localePattern.includes("（") ? ["（）", "［］"] : ["()", "[]"];
    const inner = (details as string[]).reduce((one, other) => fillText(localeSeparator, one, other));
    return fillText(localePattern, name, inner.replaceAll(round[0], square[0]).replaceAll(round[1], square[1]));
  }
}
