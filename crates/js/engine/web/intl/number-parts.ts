// Writes numbers by CLDR's patterns, as part 3 of Unicode's UTS 35 describes.

import { type Options, unsupported } from "./options.js";
import { fill, fillText, from, literal, type Part, textOfParts } from "./parts.js";
import { pluralOf, pluralOfRange } from "./plurals.js";
import { type Exact, magnitudeOf, round } from "./rounding.js";
import { cached, shared, type Table, tableOf } from "./tables.js";
import { subtagsOf } from "./tags.js";

/** A number from the inside out. A range shows only once the layers that its ends have in common. */
interface Layers {
  digits: Part[];
  exponent: Part[];
  prefix: Part[];
  suffix: Part[];
  plural: string;
}

/** CLDR has these systems' symbols once for all locales, and its packages only where a locale uses them. */
const SYMBOLS_FROM: Table = { arab: "ckb", arabext: "ks" };

const parsePattern = cached((pattern: string) => {
  const [positive, negative] = pattern.split(";").map((it) => /^((?:'[^']*'|[^#0'])*)([#0,.]*)(.*)$/s.exec(it)!);
  const groups = positive[2].split(".")[0].split(",").slice(1).map((it) => it.length);
  return { positive, negative, group: groups.at(-1) ?? 3, laterGroup: groups[0] ?? 3 };
});

const digitsOf = cached((system: string): string[] => [...shared("digits")[system]]);

export function inSystem(system: string, text: string): string {
  return system === "latn" ? text : text.replace(/\d/g, (it) => digitsOf(system)[Number(it)]);
}

export function formatsOf(locale: string, system: string): Table {
  const numbers = tableOf(locale, "numbers");
  return numbers[system] ?? (system in SYMBOLS_FROM ? { ...numbers.latn, symbols: tableOf(SYMBOLS_FROM[system], "numbers")[system].symbols } : numbers.latn);
}

/** A unit's patterns by plural form. */
function unitForms(locale: string, unit: string, display: string): (plural: string) => string {
  const units = tableOf(locale, `${display}Units`);
  const [name, per] = units[unit] ? [unit] : unit.split("-per-");
  const [forms, below] = [name, per ?? name].map((it) => units[it] ?? unsupported(`the unit ${it} in ${locale}`));
  const outer = per && (below.per ?? fillText(units.per, "{0}", fillText(below.one ?? below.other, "").trim()));
  return (plural) => fillText(outer ?? "{0}", forms[plural] ?? forms.other);
}

function currencyForms(locale: string, code: string): (plural: string) => string {
  const [names, { named }] = [tableOf(locale, "currencyNames")[code] ?? {}, tableOf(locale, "numbers")];
  return (plural) => fillText(named[plural] ?? named.other, "{0}", names[plural] ?? names.other ?? names.name ?? code);
}

export class NumberWriter {
  #locale: string;
  #options: Options;
  #formats: Table;
  #symbols: Table;
  #pattern: string;
  #currency = "";
  #compact: Table[] | undefined;
  #name: ((plural: string) => string) | undefined;

  /** `options` are resolved ones. */
  constructor(locale: string, options: Options) {
    const { numberingSystem, style, currency, currencyDisplay, unit, unitDisplay } = options;
    const isCompact = options.notation === "compact";
    [this.#locale, this.#options, this.#formats] = [locale, options, formatsOf(locale, numberingSystem)];
    const { patterns, symbols } = this.#formats;
    [this.#symbols, this.#pattern] = [symbols, patterns.decimal];
    if (style === "currency") {
      const all = tableOf(locale, "currencySymbols");
      const own = all[currency] ?? {};
      // As in Node, a format that the locale has for its region's currency serves the others too.
      const format = own.format ?? all[shared("regionCurrencies")[subtagsOf(locale).region!]]?.format;
      this.#symbols = { ...symbols, decimal: format?.decimal ?? symbols.currencyDecimal ?? symbols.decimal, group: format?.group ?? symbols.currencyGroup ?? symbols.group };
      if (currencyDisplay === "name") {
        this.#name = currencyForms(locale, currency);
      } else {
        this.#currency = currencyDisplay === "code" ? currency : ((currencyDisplay === "narrowSymbol" && own.narrow) || own.symbol || currency);
        this.#pattern = format?.pattern ?? (options.currencySign === "accounting" && options.signDisplay !== "never" ? patterns.accounting : patterns.standard);
      }
    } else if (style === "percent" || unit === "percent") {
      if (isCompact || unitDisplay === "long") {
        this.#name = unitForms(locale, "percent", unitDisplay ?? "short");
      } else {
        this.#pattern = patterns.percent;
      }
    } else if (unit) {
      this.#name = unitForms(locale, unit, unitDisplay);
    }
    if (isCompact) {
      const all = tableOf(locale, "compact");
      this.#compact = (all[numberingSystem] ?? all.latn)[this.#currency ? "currency" : options.compactDisplay];
    }
  }

  write(number: Exact, isApproximate = false): Part[] {
    const layers = this.#layers(number, isApproximate);
    return this.#named(this.#affixed([...layers.digits, ...layers.exponent], layers), layers.plural);
  }

  writeRange(start: Exact, end: Exact): Part[] {
    const [one, other] = [this.#layers(start), this.#layers(end)];
    const isSame = (...keys: ("digits" | "exponent" | "prefix" | "suffix")[]) => keys.every((key) => textOfParts(one[key]) === textOfParts(other[key]));
    if (start.isNegative === end.isNegative && isSame("digits", "exponent", "prefix", "suffix")) {
      return from("shared", this.write(start, true));
    }
    const affixes = [...textOfParts([...one.prefix, ...one.suffix])].length;
    const sharesAffixes = affixes > 1 && isSame("prefix", "suffix");
    const ends = [one, other].map((it, at) => {
      const inner = [...it.digits, ...it.exponent];
      return from(at ? "endRange" : "startRange", sharesAffixes ? inner : this.#affixed(inner, it));
    });
    const isSpaced = one.exponent.length || (affixes && !sharesAffixes);
    const range = fill(isSpaced ? this.#formats.range.replace(/\}(?!\s|$)/, "} ").replace(/(?<!\s)\{1/, " {1") : this.#formats.range, ends).filter((it) => it.value);
    const plural = this.#name ? pluralOfRange(this.#locale, one.plural, other.plural) : "other";
    return from("shared", this.#named(sharesAffixes ? this.#affixed(range, one) : range, plural));
  }

  #named(parts: Part[], plural: string): Part[] {
    return this.#name ? fill(this.#name(plural), [parts], this.#options.currency ? "currency" : "unit") : parts;
  }

  /** A space sets off a currency's letters from the digits. */
  #affixed(parts: Part[], { prefix, suffix }: Layers): Part[] {
    if (!this.#currency || !parts.length) {
      return [...prefix, ...parts, ...suffix];
    }
    const gap = (affix: Part | undefined, edge: RegExp, inner: Part) => (affix?.type === "currency" && edge.test(affix.value) && /\p{Nd}/u.test(inner.value) ? [literal("\u00a0")] : []);
    return [...prefix, ...gap(prefix.at(-1), /[^\p{S}\p{Z}]$/u, parts[0]), ...parts, ...gap(suffix[0], /^[^\p{S}\p{Z}]/u, parts.at(-1)!), ...suffix];
  }

  #compactForms(magnitude: number): Table | undefined {
    const forms = this.#compact![Math.min(magnitude, this.#compact!.length - 1)];
    return forms && forms.other !== "0" ? forms : undefined;
  }

  #exponentAt(magnitude: number): number {
    if (!this.#compact) {
      return this.#options.notation === "scientific" ? magnitude : 3 * Math.floor(magnitude / 3);
    }
    const zeros = /0+/.exec(this.#compactForms(magnitude)?.other ?? "")?.[0].length;
    return zeros ? Math.min(magnitude, this.#compact.length - 1) - zeros + 1 : 0;
  }

  #layers(number: Exact, isApproximate = false): Layers {
    const [options, symbols] = [this.#options, this.#symbols];
    if (number.digits === "NaN" || number.digits === "Infinity") {
      const isNaN = number.digits === "NaN";
      const digits = [isNaN ? { type: "nan", value: symbols.nan } : { type: "infinity", value: symbols.infinity }];
      return { digits, exponent: [], plural: "other", ...this.#affixes(this.#pattern, number.isNegative, isNaN, isApproximate) };
    }
    const scale = options.style === "percent" ? 2 : 0;
    let [power, pattern] = [0, this.#pattern];
    let magnitude = options.notation === "standard" ? undefined : magnitudeOf(number.digits, number.shift + scale);
    if (magnitude !== undefined) {
      // Rounding may carry into the next power of ten.
      magnitude = Math.max(magnitude, magnitudeOf(round(number, scale - this.#exponentAt(magnitude), options), this.#exponentAt(magnitude)) ?? magnitude);
      power = this.#exponentAt(magnitude);
    }
    const shown = round(number, scale - power, options);
    const forms = this.#compact && this.#compactForms(magnitude ?? 0);
    if (forms) {
      const own = (shown === "1" && !number.isNegative && forms[1]) || (forms[pluralOf(this.#locale, shown)] ?? forms.other);
      pattern = own === "0" ? pattern : own;
    }
    const exponent = options.notation === "standard" || this.#compact ? [] : [
      { type: "exponentSeparator", value: symbols.exponential },
      { type: "exponentMinusSign", value: power < 0 ? symbols.minusSign : "" },
      { type: "exponentInteger", value: inSystem(options.numberingSystem, `${Math.abs(power)}`) },
    ];
    // As in Node, a name after a compact number agrees with the whole number.
    const plural = !this.#name ? "other" : this.#compact ? pluralOf(this.#locale, round(number, scale, options)) : pluralOf(this.#locale, shown, power);
    const digits = parsePattern(pattern).positive[2] ? this.#digits(shown) : [];
    return { digits, exponent, plural, ...this.#affixes(pattern, number.isNegative, !/[1-9]/.test(shown), isApproximate) };
  }

  #digits(shown: string): Part[] {
    const [{ numberingSystem, useGrouping }, [whole, fraction]] = [this.#options, shown.split(".")];
    const { group, laterGroup } = parsePattern(this.#pattern);
    const least = useGrouping === "always" ? 1 : useGrouping === "min2" ? 2 : tableOf(this.#locale, "numbers").groupingMin;
    const parts: Part[] = fraction ? [{ type: "decimal", value: this.#symbols.decimal }, { type: "fraction", value: inSystem(numberingSystem, fraction) }] : [];
    let end = whole.length;
    for (let size = useGrouping && end >= group + least ? group : end; end > size; end -= size, size = laterGroup) {
      parts.unshift({ type: "group", value: this.#symbols.group }, { type: "integer", value: inSystem(numberingSystem, whole.slice(end - size, end)) });
    }
    return [{ type: "integer", value: inSystem(numberingSystem, whole.slice(0, end)) }, ...parts];
  }

  #affixes(pattern: string, isNegative: boolean, isZero: boolean, isApproximate: boolean): { prefix: Part[]; suffix: Part[] } {
    const [{ signDisplay, unit }, symbols, { positive, negative }] = [this.#options, this.#symbols, parsePattern(pattern)];
    const isHidden = signDisplay === "never" || (isZero && (signDisplay === "exceptZero" || signDisplay === "negative"));
    const sign = isHidden ? "" : isNegative ? "minusSign" : signDisplay === "always" || signDisplay === "exceptZero" ? "plusSign" : "";
    const signs = [isApproximate ? "approximatelySign" : "", sign].filter(Boolean).map((type) => ({ type, value: symbols[type] }));
    const own = negative && (sign === "minusSign" || (signs.length && negative[0].includes("-"))) ? negative : undefined;
    const parts = (affix: string) =>
      (affix.match(/[-¤%]|(?:'[^']*'|[^-¤%'])+/g) ?? []).flatMap((token) => {
        switch (token) {
          case "-":
            return signs;
          case "¤":
            return { type: "currency", value: this.#currency };
          case "%":
            return { type: unit ? "unit" : "percentSign", value: symbols.percentSign };
          default:
            return { type: pattern === this.#pattern ? "literal" : "compact", value: token.replaceAll("'", "") };
        }
      });
    return { prefix: own ? parts(own[1]) : [...signs, ...parts(positive[1])], suffix: parts((own ?? positive)[3]) };
  }
}
