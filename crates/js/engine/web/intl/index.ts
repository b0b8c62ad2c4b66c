// `Intl`, and the methods of the language that take a locale. QuickJS's own ignore it.

import { native } from "../native.js";
import { define, textOf } from "../values.js";
import { DateTimeFormat } from "./dates.js";
import { NumberFormat } from "./numbers.js";
import { choice, flag, getCanonicalLocales, localeOf, type Locales, type Options, requireUsual } from "./options.js";

class Collator {
  compare: (one: unknown, other: unknown) => number;
  #options: Options;

  constructor(locales?: Locales, options: Options = {}) {
    requireUsual(options, { collation: "default", usage: "sort" });
    const [locale, sensitivity] = [localeOf(locales), choice(options.sensitivity, "base", "accent", "case", "variant") ?? "variant"];
    const [numeric, caseFirst, ignorePunctuation] = [flag(options.numeric), choice(options.caseFirst, "upper", "lower", "false"), flag(options.ignorePunctuation)];
    const compare = native.collator(locale, sensitivity, numeric, caseFirst, ignorePunctuation);
    this.compare = (one, other) => compare(textOf(one), textOf(other));
    this.#options = { locale, usage: "sort", sensitivity, ignorePunctuation: ignorePunctuation ?? false, numeric: numeric ?? false, caseFirst: caseFirst ?? "false" };
  }

  resolvedOptions(): Options {
    return { ...this.#options };
  }
}

/** These work without `new` too. */
function callable<T extends new (locales?: Locales, options?: Options) => object>(Class: T): T {
  return new Proxy(Class, { apply: (_, __, [locales, options]) => new Class(locales, options) });
}

/** The methods below look their class up here, so that a polyfill can replace it. */
export const Intl = { Collator: callable(Collator), DateTimeFormat: callable(DateTimeFormat), NumberFormat: callable(NumberFormat), getCanonicalLocales };
Object.defineProperty(Intl, Symbol.toStringTag, { value: "Intl", configurable: true });
const usualOrder = new Collator();
/** It throws for `null` and `undefined`. */
const own = (text: unknown) => String.prototype.concat.call(text);

define(String.prototype, {
  localeCompare(this: string, other: unknown, locales?: Locales, options?: Options) {
    return (locales === undefined && options === undefined ? usualOrder : new Intl.Collator(locales, options)).compare(own(this), other);
  },
  toLocaleLowerCase(this: string, locales?: Locales) {
    return locales === undefined ? own(this).toLowerCase() : native.change_case(localeOf(locales), textOf(this), false);
  },
  toLocaleUpperCase(this: string, locales?: Locales) {
    return locales === undefined ? own(this).toUpperCase() : native.change_case(localeOf(locales), textOf(this), true);
  },
});

for (const prototype of [Number.prototype, BigInt.prototype]) {
  define(prototype, {
    toLocaleString(this: number, locales?: Locales, options?: Options) {
      return new Intl.NumberFormat(locales, options).format(this.valueOf());
    },
  });
}

for (const [method, shown] of [["toLocaleString", "both"], ["toLocaleDateString", "date"], ["toLocaleTimeString", "time"]] as const) {
  define(Date.prototype, {
    [method](this: Date, locales?: Locales, options?: Options) {
      return Number.isNaN(this.getTime()) ? "Invalid Date" : new DateTimeFormat(locales, options, shown).format(this);
    },
  });
}

for (const prototype of [Array.prototype, Object.getPrototypeOf(Uint8Array.prototype)]) {
  define(prototype, {
    toLocaleString(this: any[], locales?: Locales, options?: Options) {
      return Array.from(this, (it) => it?.toLocaleString(locales, options)).join();
    },
  });
}
