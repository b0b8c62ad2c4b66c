// Locales and options. What cannot be honoured is a `RangeError`, and never ignored.

import { native } from "../native.js";
import { oneOf, textOf } from "../values.js";
import { KNOWN, LACKING, RENAMED } from "./languages.js";

export type Locales = string | string[] | undefined;
export type Options = Record<string, any>;

export function getCanonicalLocales(locales: Locales): string[] {
  const normal = (locale: string) => (locale === "default" ? "en-US" : (native.normal_locale(textOf(locale)) ?? unsupported(`the locale ${locale}`)));
  const renamed = (locale: string) => locale.replace(/^\w+/, (it) => RENAMED.get(it) ?? it);
  return [...new Set([locales ?? []].flat().map(normal).map(renamed))];
}

function isKnown(locale: string): boolean {
  const [language] = locale.split("-");
  if (/-nu-(?!latn)/.test(locale) || (!KNOWN.has(language) && LACKING.test(language))) {
    unsupported(`the locale ${locale}`);
  }
  return KNOWN.has(language);
}

export function localeOf(locales: Locales): string {
  return locales === undefined ? "en-US" : (getCanonicalLocales(locales).find(isKnown) ?? "en-US");
}

export function unsupported(what: string): never {
  throw new RangeError(`this engine does not support ${what}`);
}

export function requireEnglish(locale: string, what: string): void {
  if (locale !== "en" && locale !== "en-US") {
    unsupported(`${what} in the locale ${locale}, only in en-US`);
  }
}

/** `usual` has the options that are not implemented, each with the value that changes nothing. */
export function requireUsual(options: Options, usual: Options): void {
  for (const name of Object.keys(usual)) {
    if ((options[name] ?? usual[name]) !== usual[name]) {
      unsupported(`the option ${name}: ${options[name]}`);
    }
  }
}

export function choice<T extends string>(value: unknown, ...allowed: T[]): T | undefined {
  return value === undefined ? undefined : oneOf(value, allowed, RangeError);
}

export function flag(value: unknown): boolean | undefined {
  return value === undefined ? undefined : Boolean(value);
}
