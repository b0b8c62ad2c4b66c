// `Intl`, and the methods of the language that take a locale. QuickJS's own ignore it.

import { stub } from "../modules.js";
import { native } from "../native.js";
import { define, INNER, oneOf, textOf } from "../values.js";
import { CALENDARS } from "./calendars.js";
import { DateTimeFormat } from "./dates.js";
import { DurationFormat, RelativeTimeFormat } from "./durations.js";
import { ListFormat } from "./lists.js";
import { Locale } from "./locale.js";
import { DisplayNames } from "./names.js";
import { NumberFormat, PluralRules } from "./numbers.js";
import type { Given } from "./options.js";
import { cached, shared } from "./tables.js";
import { canonicalList, supported } from "./tags.js";
import { COLLATIONS, Collator, Segmenter } from "./text.js";

const VALUES: Record<string, () => string[]> = {
  calendar: () => CALENDARS,
  collation: () => COLLATIONS,
  currency: () => native.packed("fact:currencies"),
  numberingSystem: () => Object.keys(shared("digits")),
  timeZone: () => Object.values(shared("regionZones")).flat(),
  unit: () => Object.keys(shared("units")),
};

export const Intl = Object.defineProperty({}, Symbol.toStringTag, { value: "Intl", configurable: true });
define(Intl, {
  getCanonicalLocales: (locales: unknown) => canonicalList(locales),
  supportedValuesOf: (key: unknown) => VALUES[oneOf(`${key}`, Object.keys(VALUES), RangeError)]().toSorted(),
});

for (const [name, Class] of Object.entries<any>({ Collator, DateTimeFormat, DisplayNames, DurationFormat, ListFormat, Locale, NumberFormat, PluralRules, RelativeTimeFormat, Segmenter })) {
  // The bundler renames some.
  Object.defineProperty(Class, "name", { value: name });
  Object.defineProperty(Class.prototype, Symbol.toStringTag, { value: `Intl.${name}`, configurable: true });
  if (Class !== Locale) {
    define(Class, { supportedLocalesOf: (locales: unknown, ...[options]: unknown[]) => supported(locales, options) });
  }
  // The oldest work without `new` too.
  const constructor = [Collator, DateTimeFormat, NumberFormat].includes(Class) ? new Proxy(Class, { apply: (_, self, [locales, options]) => (self instanceof Class ? stub(`Intl.${name} on an existing object`)() : new Class(locales, options)) }) : Class;
  define(Class.prototype, { constructor });
  define(Intl, { [name]: constructor });
}

/** Keeps what `make` gives for a single locale with no options, since these methods are called in loops. */
function reusing<T>(make: (...given: Given) => T): (...given: Given) => T {
  const plain = cached((locales: unknown) => make(locales));
  return (locales, options) => (options === undefined && (locales === undefined || typeof locales === "string") ? plain(locales) : make(locales, options));
}

const comparer = reusing((...given) => new Collator(...given).compare);
const numberFormatter = reusing((...given) => new NumberFormat(...given).format);
/** It throws for `null` and `undefined`. */
const own = (text: unknown) => String.prototype.concat.call(text);

function changeCase(text: string, locales: unknown, toUpper: boolean): string {
  const language = /^(az|el|hy|lt|tr)\b/.exec(canonicalList(locales)[0] ?? "")?.[0];
  return language ? native.change_case(language, textOf(text), toUpper) : toUpper ? text.toUpperCase() : text.toLowerCase();
}

define(String.prototype, {
  localeCompare(this: string, other: unknown, ...given: Given) {
    const [one, two] = [own(this), `${other}`];
    return comparer(...given)(one, two);
  },
  toLocaleLowerCase(this: string, ...[locales]: Given) {
    return changeCase(own(this), locales, false);
  },
  toLocaleUpperCase(this: string, ...[locales]: Given) {
    return changeCase(own(this), locales, true);
  },
});

for (const prototype of [Number.prototype, BigInt.prototype]) {
  const valueOf: () => unknown = prototype.valueOf;
  define(prototype, {
    toLocaleString(this: unknown, ...given: Given) {
      const number = valueOf.call(this);
      return numberFormatter(...given)(number);
    },
  });
}

const { getTime } = Date.prototype;
for (const [method, shown] of [["toLocaleString", "both"], ["toLocaleDateString", "date"], ["toLocaleTimeString", "time"]] as const) {
  const formatter = reusing((locales, options) => new DateTimeFormat(locales, options, INNER, shown).format);
  define(Date.prototype, {
    [method](this: Date, ...given: Given) {
      const unixMs = getTime.call(this);
      return Number.isNaN(unixMs) ? "Invalid Date" : formatter(...given)(unixMs);
    },
  });
}

for (const prototype of [Array.prototype, Object.getPrototypeOf(Uint8Array.prototype)]) {
  define(prototype, {
    toLocaleString(this: any[], ...[locales, options]: Given) {
      return Array.from(this, (it) => it?.toLocaleString(locales, options)).join();
    },
  });
}
