// `Intl.ListFormat`.

import { choice, type Given, type Options, optionsOf, STYLES } from "./options.js";
import { fill, merged, type Part, textOfParts } from "./parts.js";
import { shared, tableOf } from "./tables.js";
import { canonicalList, Chosen, longestStart, readMatcher } from "./tags.js";

const KINDS: Options = { conjunction: "standard", disjunction: "or", unit: "unit" };

/** Spanish and Hebrew change the last conjunction by how the next item starts. */
function beforeItem(locale: string, pattern: string, item: string): string {
  if (/^es\b/.test(locale)) {
    return /^(i|hi(?![ae]))/i.test(item) ? pattern.replace(" y ", " e ") : /^(h?o|8|11( |$))/i.test(item) ? pattern.replace(" o ", " u ") : pattern;
  }
  return /^he\b/.test(locale) && /^\P{sc=Hebr}/u.test(item) ? pattern.replace(" \u05d5{1}", " \u05d5-{1}") : pattern;
}

export function joinList(locale: string, type: string, style: string, items: Part[][]): Part[] {
  const [patterns, last] = [tableOf(locale, "lists")[KINDS[type] + (style === "long" ? "" : `-${style}`)], items.length - 1];
  // Each pattern wraps the item before and the rest of the list, so what follows the rest comes at the very end.
  const [parts, ends]: Part[][] = [[], []];
  for (const [at, item] of items.slice(0, -1).entries()) {
    const pattern = at < last - 1 ? patterns[at ? "middle" : "start"] : beforeItem(locale, patterns[at ? "end" : "2"], textOfParts(items[last]));
    const [before, after] = pattern.split("{1}");
    parts.push(...fill(before, [item]));
    ends.push(...fill(after, [item]));
  }
  return [...parts, ...(items[last] ?? []), ...ends.reverse()];
}

/** A locale with no patterns of its own is passed over, as one that is not known. */
function hasLists(tag: string): boolean {
  const locale = longestStart(tag);
  return locale !== undefined && tableOf(locale, "lists") !== shared("lists");
}

export class ListFormat {
  #options: Options;

  constructor(...[locales, given]: Given) {
    const [{ base: locale }, options] = [new Chosen(canonicalList(locales).filter(hasLists)), optionsOf(given)];
    readMatcher(options);
    this.#options = { locale, type: choice(options, "type", ["conjunction", "disjunction", "unit"]) ?? "conjunction", style: choice(options, "style", STYLES) ?? "long" };
  }

  resolvedOptions(): Options {
    return { ...this.#options };
  }

  format(list: Iterable<unknown>): string {
    return textOfParts(this.#parts(list));
  }

  formatToParts(list: Iterable<unknown>): Part[] {
    return merged(this.#parts(list));
  }

  #parts(list: Iterable<unknown> = []): Part[] {
    const [{ locale, type, style }, items] = [this.#options, [] as Part[][]];
    for (const value of list) {
      if (typeof value !== "string") {
        throw new TypeError("a list must hold only strings");
      }
      items.push([{ type: "element", value }]);
    }
    return joinList(locale, type, style, items);
  }
}
