// The tags that name locales, and the choice among those that a caller asks for.

import { native } from "../native.js";
import { choice, type Options, optionsOf } from "./options.js";
import { cached, find, shared } from "./tables.js";

export const DEFAULT_LOCALE = "en-US";
/** The tag of each `Intl.Locale`. */
export const TAGS = new WeakMap<object, string>();

export type Keywords = Record<string, string | undefined>;

/** A tag, cut around the keywords of its `-u-` extension. `true` is an empty value. */
export function split(tag: string): { base: string; keywords: Keywords; join: (keywords: Keywords) => string } {
  const [, base, before, own = "", after] = /^(.+?)(?=-.-|$)((?:-[\da-t](?:-\w{2,8})+)*)(?:-u((?:-\w{2,8})+))?(.*)$/.exec(tag)!;
  const [attributes, ...pairs] = own.split(/-(?=\w\w(?:-|$))/);
  const join = (keywords: Keywords) => {
    const keys = Object.keys(keywords).filter((key) => keywords[key] !== undefined).sort();
    const text = attributes + keys.map((key) => (keywords[key] && keywords[key] !== "true" ? `-${key}-${keywords[key]}` : `-${key}`)).join("");
    return base + before + (text && `-u${text}`) + after;
  };
  return { base, keywords: Object.fromEntries(pairs.map((it) => [it.slice(0, 2), it.slice(3)])), join };
}

export function subtagsOf(tag: string): Record<string, string | undefined> {
  return { .../^(?<language>\w+)(?:-(?<script>[A-Z][a-z]{3}))?(?:-(?<region>[A-Z]{2}|\d{3})\b)?(?:-(?<variants>.+))?$/.exec(split(tag).base)!.groups };
}

export function canonicalKeyword(key: string, value: string): string {
  const aliases = shared("aliases")[key] ?? {};
  return Object.hasOwn(aliases, value.toLowerCase()) ? aliases[value.toLowerCase()] : value.toLowerCase();
}

/** ICU4X refuses a language of five to eight letters, such as the common `default`. */
function withShortLanguage(tag: string, change: (tag: string) => string | undefined): string | undefined {
  const long = /^[a-z]{5,8}(?=-|$)/i.exec(tag)?.[0];
  return long ? change(`qaa${tag.slice(long.length)}`)?.replace("qaa", long.toLowerCase()) : change(tag);
}

export const canonical = cached((given: string): string => {
  const tag = withShortLanguage(given.toWellFormed(), native.canonical_locale);
  if (tag === undefined) {
    throw new RangeError(`${given} is not a valid locale`);
  }
  if (!tag.includes("-u-")) {
    return tag;
  }
  const { keywords, join } = split(tag);
  return join(Object.fromEntries(Object.entries(keywords).map(([key, value]) => [key, canonicalKeyword(key, value!)])));
});

export function tagOf(given: any): string {
  if (typeof given !== "string" && Object(given) !== given) {
    throw new TypeError("a locale must be a string or an object");
  }
  return TAGS.get(given) ?? canonical(`${given}`);
}

export function canonicalList(locales: any): string[] {
  if (locales === undefined) {
    return [];
  }
  if (typeof locales === "string" || TAGS.has(locales)) {
    return [tagOf(locales)];
  }
  const tags = new Set<string>();
  Array.prototype.forEach.call(locales, (it) => tags.add(tagOf(it)));
  return [...tags];
}

/** The longest start of the tag that passes. */
export function longestStart(tag: string, passes: (tag: string) => unknown = find): string | undefined {
  for (let start = tag; start; start = start.slice(0, Math.max(0, start.lastIndexOf("-")))) {
    if (passes(start)) {
      return start;
    }
  }
  return undefined;
}

export function supported(locales: unknown, options: unknown): string[] {
  const tags = canonicalList(locales);
  readMatcher(optionsOf(options, true));
  return tags.filter((it) => longestStart(it));
}

/** Both matchers choose alike, as in Node. */
export function readMatcher(options: Options): void {
  choice(options, "localeMatcher", ["lookup", "best fit"]);
}

export function likely(tag: string, isLongest: boolean): string {
  return withShortLanguage(tag.replace(/^und(?=-\w{5}|-.-|$)/, "en"), (it) => native.likely_locale(it, isLongest))!;
}

/** The region that the tag names or implies. */
export const regionOf = cached((tag: string): string => {
  const [overriding, within] = ["rg", "sd"].map((key) => split(tag).keywords[key]?.slice(0, 2).toUpperCase());
  return overriding ?? subtagsOf(tag).region ?? within ?? subtagsOf(likely(tag, true)).region ?? "001";
});

export function isNumberingSystem(name: string): boolean {
  return name in shared("digits");
}

/** The first locale that has data, with the keywords that a class has taken from its tag. */
export class Chosen {
  base: string;
  #asked: Keywords;
  #taken: Keywords | undefined;

  constructor(tags: string[]) {
    const tag = tags.find((it) => longestStart(it)) ?? DEFAULT_LOCALE;
    this.base = longestStart(tag)!;
    this.#asked = tag.includes("-u-") ? split(tag).keywords : {};
  }

  /** An option goes before the keyword. A value that is not known counts as none. */
  take(key: string, option: string | undefined, isKnown: (value: string) => boolean): string | undefined {
    if (option === undefined && this.#asked[key] === undefined) {
      return undefined;
    }
    const [given, asked] = [option && canonicalKeyword(key, option), this.#asked[key] === "" ? "true" : this.#asked[key]];
    const value = [given, asked].find((it) => it !== undefined && isKnown(it));
    if (value === asked) {
      this.#taken = { ...this.#taken, [key]: value };
    }
    return value;
  }

  get tag(): string {
    return this.#taken ? split(this.base).join(this.#taken) : this.base;
  }
}
