// `Intl.NumberFormat` and `Intl.PluralRules`.

import { oneOf } from "../values.js";
import { NumberWriter } from "./number-parts.js";
import { choice, type Given, matching, type Options, optionsOf, required, STYLES, unnamed } from "./options.js";
import { type Part, textOfParts, trimmed } from "./parts.js";
import { pluralLocale, pluralOf, pluralOfRange, rulesOf } from "./plurals.js";
import { exact, readDigits, round } from "./rounding.js";
import { shared, tableOf } from "./tables.js";
import { canonicalList, Chosen, DEFAULT_LOCALE, isNumberingSystem, readMatcher } from "./tags.js";

/** The locale, with the `numberingSystem` of the options or of its tag. */
export function readNumbering(tags: string[], options: Options): [Chosen, string] {
  readMatcher(options);
  const chosen = new Chosen(tags);
  return [chosen, chosen.take("nu", matching(options, "numberingSystem"), isNumberingSystem) ?? tableOf(chosen.base, "numbers").system];
}

function readStyle(options: Options): Options {
  const style = choice(options, "style", ["decimal", "percent", "currency", "unit"]) ?? "decimal";
  const currency = matching(options, "currency", /^[a-z]{3}$/i)?.toUpperCase();
  const money = style === "currency" && { currency: required("currency", currency) };
  const currencyDisplay = choice(options, "currencyDisplay", ["code", "symbol", "narrowSymbol", "name"]) ?? "symbol";
  const currencySign = choice(options, "currencySign", ["standard", "accounting"]) ?? "standard";
  const unit = matching(options, "unit", /^(?!(.*-per-){2})/);
  if (unit?.split("-per-").some((it) => !(it in shared("units")))) {
    throw new RangeError(`${unit} is not a valid unit`);
  }
  const measure = style === "unit" && { unit: required("unit", unit) };
  const unitDisplay = choice(options, "unitDisplay", STYLES) ?? "short";
  return { style, ...(money && { ...money, currencyDisplay, currencySign }), ...(measure && { ...measure, unitDisplay }) };
}

function readGrouping(given: unknown, usual: string): string | false {
  if (given === undefined || given === true || !given) {
    return given === undefined ? usual : Boolean(given) && "always";
  }
  const name = oneOf(`${given}`, ["min2", "auto", "always", "true", "false"], RangeError);
  return name === "true" || name === "false" ? usual : name;
}

export class NumberFormat {
  #options: Options;
  #writer: NumberWriter;
  #format: ((number: unknown) => string) | undefined;

  constructor(...[locales, given]: Given) {
    const [tags, options] = [canonicalList(locales), optionsOf(given, true)];
    const [[chosen, numberingSystem], style] = [readNumbering(tags, options), readStyle(options)];
    const notation = choice(options, "notation", ["standard", "scientific", "engineering", "compact"]) ?? "standard";
    const cents = style.currency && notation === "standard" ? (shared("currencyDigits")[style.currency] ?? 2) : undefined;
    const [counts, rounding] = readDigits(options, cents ?? 0, cents ?? (style.style === "percent" ? 0 : 3), notation === "compact");
    const compactDisplay = choice(options, "compactDisplay", ["short", "long"]) ?? "short";
    const useGrouping = readGrouping(options.useGrouping, notation === "compact" ? "min2" : "auto");
    const signDisplay = choice(options, "signDisplay", ["auto", "never", "always", "exceptZero", "negative"]) ?? "auto";
    this.#options = { locale: chosen.tag, numberingSystem, ...style, ...counts, useGrouping, notation, ...(notation === "compact" && { compactDisplay }), signDisplay, ...rounding };
    this.#writer = new NumberWriter(chosen.base, this.#options);
  }

  resolvedOptions(): Options {
    return { ...this.#options };
  }

  get format(): (number: unknown) => string {
    return (this.#format ??= unnamed((number: unknown) => textOfParts(this.#writer.write(exact(number)))));
  }

  formatToParts(number: unknown): Part[] {
    return trimmed(this.#writer.write(exact(number)));
  }

  formatRange(start: unknown, end: unknown): string {
    return textOfParts(this.#range(start, end));
  }

  formatRangeToParts(start: unknown, end: unknown): Part[] {
    return trimmed(this.#range(start, end));
  }

  #range(start: unknown, end: unknown): Part[] {
    const [one, other] = [required("a start", start), required("an end", end)].map(exact);
    if (one.digits === "NaN" || other.digits === "NaN") {
      throw new RangeError("a range cannot start or end with NaN");
    }
    return this.#writer.writeRange(one, other);
  }
}

export class PluralRules {
  #options: Options;
  #rounding: Options;
  #digits: Options;

  constructor(...[locales, given]: Given) {
    const [tags, options] = [canonicalList(locales), optionsOf(given, true)];
    readMatcher(options);
    const type = choice(options, "type", ["cardinal", "ordinal"]) ?? "cardinal";
    const [counts, rounding] = readDigits(options, 0, 3, false);
    const locale = tags.map(pluralLocale).find(Boolean) ?? DEFAULT_LOCALE;
    [this.#options, this.#rounding, this.#digits] = [{ locale, type, ...counts }, rounding, { ...counts, ...rounding }];
  }

  resolvedOptions(): Options {
    return { ...this.#options, pluralCategories: [...Object.keys(rulesOf(this.#options.locale, this.#options.type)), "other"], ...this.#rounding };
  }

  select(number: any): string {
    return this.#select(+number);
  }

  selectRange(start: any, end: any): string {
    const [{ locale }, [one, other]] = [this.#options, [required("a start", start), required("an end", end)].map((it) => +it)];
    if (Number.isNaN(one) || Number.isNaN(other)) {
      throw new RangeError("a range cannot start or end with NaN");
    }
    return pluralOfRange(locale, this.#select(one), this.#select(other));
  }

  #select(number: number): string {
    const { locale, type } = this.#options;
    return Number.isFinite(number) ? pluralOf(locale, round(exact(number), 0, this.#digits), 0, type) : "other";
  }
}
