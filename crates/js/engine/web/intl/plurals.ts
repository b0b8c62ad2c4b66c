// Plural forms, by CLDR's rules. ICU4X lacks those of many languages, and says "other" in them.

import { cached, find, type Table } from "./tables.js";
import { longestStart } from "./tags.js";

/** The locale that has the rules. */
export const pluralLocale = cached((tag: string) => longestStart(tag, (it) => it !== "und" && find(`plurals:${it}`)));

/** Each form but `other` has alternatives, and each of those has relations that must all hold. */
export function rulesOf(locale: string, type: string): Table {
  return (find(`plurals:${pluralLocale(locale) ?? "und"}`) as Table)[type];
}

/** Keeps what the rules can see of a long number: that it is large, and how it ends. */
function operand(digits: string): number {
  const text = digits.replace(/^0+/, "");
  return Number(text.length > 12 ? `1${text.slice(-12)}` : text);
}

/** `digits` are as they are shown, and are followed by a word or an exponent for ten to the power of `exponent`. */
export function pluralOf(locale: string, digits: string, exponent = 0, type = "cardinal"): string {
  const [before, after = ""] = digits.split(".");
  const all = "0".repeat(Math.max(-exponent, 0)) + before + after.padEnd(exponent, "0");
  const point = before.length + Math.max(exponent, 0);
  const [i, fraction] = [operand(all.slice(0, point)), all.slice(point)];
  const t = operand(fraction.replace(/0+$/, ""));
  const operands: Table = { n: t ? NaN : i, i, v: fraction.length, f: operand(fraction), t, e: exponent };
  const holds = ({ name, modulus, isEqual, ranges }: Table) => {
    const value = modulus ? operands[name] % modulus : operands[name];
    return ranges.some(([least, most = least]: number[]) => value >= least && value <= most) === isEqual;
  };
  const rules = rulesOf(locale, type);
  return Object.keys(rules).find((form) => rules[form].some((relations: Table[]) => relations.every(holds))) ?? "other";
}

export function pluralOfRange(locale: string, start: string, end: string): string {
  return rulesOf(locale, "ranges")[`${start}-end-${end}`] ?? "other";
}
