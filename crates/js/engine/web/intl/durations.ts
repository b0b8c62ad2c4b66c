// `Intl.RelativeTimeFormat` and `Intl.DurationFormat`.

import { oneOf } from "../values.js";
import { joinList } from "./lists.js";
import { formatsOf } from "./number-parts.js";
import { NumberFormat, readNumbering } from "./numbers.js";
import { choice, count, type Given, type Options, optionsOf, STYLES, withoutUndefined } from "./options.js";
import { fill, literal, merged, type Part, textOfParts } from "./parts.js";
import { pluralOf } from "./plurals.js";
import { exact, readDigits, round } from "./rounding.js";
import { tableOf } from "./tables.js";
import { canonicalList } from "./tags.js";

const RELATIVE_UNITS = ["second", "minute", "hour", "day", "week", "month", "quarter", "year"];
const UNITS = ["years", "months", "weeks", "days", "hours", "minutes", "seconds", "milliseconds", "microseconds", "nanoseconds"];
const [DAYS, HOURS, MINUTES, SECONDS] = [3, 4, 5, 6];
const NANOSECONDS_IN = [86_400e9, 3600e9, 60e9, 1e9, 1e6, 1e3, 1].map(BigInt);
const USUAL_DIGITS = Object.assign({}, ...readDigits({}, 0, 3, false));

export class RelativeTimeFormat {
  #options: Options;
  #base: string;
  #numbers: NumberFormat;

  constructor(...[locales, given]: Given) {
    const [tags, options] = [canonicalList(locales), optionsOf(given, true)];
    const [chosen, numberingSystem] = readNumbering(tags, options);
    this.#options = { locale: chosen.tag, style: choice(options, "style", STYLES) ?? "long", numeric: choice(options, "numeric", ["always", "auto"]) ?? "always", numberingSystem };
    [this.#base, this.#numbers] = [chosen.base, new NumberFormat(chosen.base, { __proto__: null, numberingSystem })];
  }

  resolvedOptions(): Options {
    return { ...this.#options };
  }

  format(value: unknown, unit: unknown): string {
    return textOfParts(this.#parts(value, unit));
  }

  formatToParts(value: unknown, unit: unknown): Part[] {
    return merged(this.#parts(value, unit));
  }

  #parts(given: any, name: unknown): Part[] {
    const [{ style, numeric }, value, unit] = [this.#options, +given, oneOf(`${name}`.replace(/s$/, ""), RELATIVE_UNITS, RangeError)];
    if (!Number.isFinite(value)) {
      throw new RangeError("a relative time must be finite");
    }
    const patterns = tableOf(this.#base, "relative")[style === "long" ? unit : `${unit}-${style}`];
    // Node takes what is within half a hundredth for a whole number.
    const word = numeric === "auto" && Math.abs(value) < 2.1 && patterns[(Math.sign(value) * Math.round(100 * Math.abs(value))) / 100];
    if (word) {
      return [literal(word)];
    }
    const number = exact(value);
    const forms = number.isNegative ? patterns.past : patterns.future;
    const pattern = forms[pluralOf(this.#base, round(number, 0, USUAL_DIGITS))] ?? forms.other;
    return fill(pattern, [this.#numbers.formatToParts(Math.abs(value)).map((it) => ({ ...it, unit }))]);
  }
}

/** The count of each unit. */
function durationOf(given: any): number[] {
  if (Object(given) !== given) {
    throw new (typeof given === "string" ? RangeError : TypeError)("a duration must be an object");
  }
  const read = new Map(UNITS.toSorted().map((unit) => [unit, ((value) => (value === undefined ? value : +value))(given[unit])]));
  if (UNITS.every((unit) => read.get(unit) === undefined)) {
    throw new TypeError(`a duration needs one of ${UNITS.join(", ")}`);
  }
  const counts = UNITS.map((unit) => (read.get(unit) ?? 0) + 0);
  if (!counts.every(Number.isInteger) || (counts.some((it) => it < 0) && counts.some((it) => it > 0))) {
    throw new RangeError("a duration must have whole numbers of one sign");
  }
  if (counts.slice(0, DAYS).some((it) => Math.abs(it) >= 2 ** 32) || nanosecondsFrom(DAYS, counts) >= 2n ** 53n * 10n ** 9n) {
    throw new RangeError("the duration is too long");
  }
  return counts;
}

function nanosecondsFrom(first: number, counts: number[]): bigint {
  return counts.slice(first).reduce((sum, it, at) => sum + BigInt(Math.abs(it)) * NANOSECONDS_IN[first + at - DAYS], 0n);
}

const isDigits = (style: string | undefined) => style === "numeric" || style === "2-digit";

export class DurationFormat {
  #options: Options;
  #base: string;

  constructor(...[locales, given]: Given) {
    const [tags, options] = [canonicalList(locales), optionsOf(given)];
    const [chosen, numberingSystem] = readNumbering(tags, options);
    const whole = choice(options, "style", [...STYLES, "digital"]) ?? "short";
    const resolved: Options = { locale: chosen.tag, numberingSystem, style: whole };
    for (const [at, unit] of UNITS.entries()) {
      const [isClock, followsDigits] = [at >= HOURS && at <= SECONDS, isDigits(resolved[UNITS[at - 1]])];
      const own = choice(options, unit, [...STYLES, ...(at >= HOURS ? ["numeric"] : []), ...(isClock ? ["2-digit"] : [])]);
      const style = own ?? (followsDigits || (whole === "digital" && at >= HOURS) ? "numeric" : whole === "digital" ? "short" : whole);
      const isFraction = at > SECONDS && style === "numeric";
      const display = choice(options, `${unit}Display`, ["auto", "always"]) ?? (!isFraction && (own || (isClock && isDigits(style))) ? "always" : "auto");
      if ((isFraction && display === "always") || (followsDigits && !isDigits(style))) {
        throw new RangeError(`the options for ${unit} do not go with those of the other units`);
      }
      [resolved[unit], resolved[`${unit}Display`]] = [followsDigits && isClock ? "2-digit" : style, display];
    }
    [this.#base, this.#options] = [chosen.base, { ...resolved, fractionalDigits: count("fractionalDigits", options.fractionalDigits, 0, 9) }];
  }

  resolvedOptions(): Options {
    return withoutUndefined(this.#options);
  }

  format(duration: unknown): string {
    return textOfParts(this.#parts(duration));
  }

  formatToParts(duration: unknown): Part[] {
    return merged(this.#parts(duration));
  }

  #parts(duration: unknown): Part[] {
    const [options, counts, items] = [this.#options, durationOf(duration), [] as Part[][]];
    const { numberingSystem, fractionalDigits } = options;
    const isShown = (at: number, isZero: boolean) => !isZero || options[`${UNITS[at]}Display`] === "always";
    let isInClock = false;
    for (const [at, name] of UNITS.entries()) {
      const [style, unit, isLast] = [options[name], name.slice(0, -1), at >= SECONDS && options[UNITS[at + 1]] === "numeric"];
      const digits = isLast ? `${nanosecondsFrom(at, counts)}e-${9 - 3 * (at - SECONDS)}` : `${BigInt(Math.abs(counts[at]))}`;
      if (isShown(at, digits[0] === "0") || (at === MINUTES && isInClock && isShown(SECONDS, !nanosecondsFrom(SECONDS, counts)))) {
        const numbers = new NumberFormat(this.#base, {
          __proto__: null,
          numberingSystem,
          ...(isDigits(style) ? { useGrouping: false, minimumIntegerDigits: style === "numeric" ? 1 : 2 } : { style: "unit", unit, unitDisplay: style }),
          ...(isLast && { minimumFractionDigits: fractionalDigits ?? 0, maximumFractionDigits: fractionalDigits ?? 9, roundingMode: "trunc" }),
        });
        const parts = numbers.formatToParts(!items.length && counts.some((it) => it < 0) ? `-${digits}` : digits).map((it) => ({ ...it, unit }));
        if (isInClock) {
          items.at(-1)!.push(literal(formatsOf(this.#base, numberingSystem).symbols.timeSeparator), ...parts);
        } else {
          items.push(parts);
        }
        isInClock = isDigits(style);
      }
      if (isLast) {
        break;
      }
    }
    return joinList(this.#base, "unit", options.style === "digital" ? "short" : options.style, items);
  }
}
