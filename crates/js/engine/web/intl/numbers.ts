// `Intl.NumberFormat`: plain numbers in any locale, and percentages and the common currencies in en-US.

import { native } from "../native.js";
import { primitiveOf } from "../values.js";
import { choice, localeOf, type Locales, type Options, requireEnglish, requireUsual, unsupported } from "./options.js";

const USUAL = {
  currencyDisplay: "symbol",
  currencySign: "standard",
  maximumSignificantDigits: undefined,
  minimumSignificantDigits: undefined,
  notation: "standard",
  numberingSystem: undefined,
  roundingIncrement: 1,
  roundingMode: "halfExpand",
  roundingPriority: "auto",
  signDisplay: "auto",
  trailingZeroDisplay: "auto",
};
const SYMBOLS = new Map<string, string>([
  ...Object.entries({ AUD: "A$", BRL: "R$", CAD: "CA$", CNY: "CN¥", EUR: "€", GBP: "£", HKD: "HK$", ILS: "₪" }),
  ...Object.entries({ INR: "₹", JPY: "¥", KRW: "₩", MXN: "MX$", NZD: "NZ$", USD: "$" }),
  ...["CHF", "CZK", "DKK", "NOK", "PLN", "SEK", "SGD", "TRY", "ZAR"].map((code): [string, string] => [code, `${code}\u00a0`]),
]);
const WITHOUT_CENTS = ["JPY", "KRW"];

function digits(value: unknown, least: number, most: number): number | undefined {
  if (value !== undefined && !(Number(value) >= least && Number(value) <= most)) {
    throw new RangeError(`a count of digits must be from ${least} to ${most}`);
  }
  return value === undefined ? undefined : Math.floor(Number(value));
}

/** A bigint, or a number in a string, keeps all its digits. */
function exact(given: unknown): number | bigint | string {
  const value = primitiveOf(given, "number");
  if (typeof value === "bigint") {
    return value;
  }
  const [number, parts] = [Number(value), typeof value === "string" && /^\+?(-?)(\d*)\.?(\d*)(?:e(.+))?$/i.exec(value.trim())];
  return parts && number && Number.isFinite(number) ? `${parts[1]}0${parts[2]}.${parts[3]}0e${parts[4] ?? 0}` : number;
}

export class NumberFormat {
  #options: Options;

  constructor(locales?: Locales, options: Options = {}) {
    requireUsual(options, USUAL);
    const [locale, style] = [localeOf(locales), choice(options.style, "decimal", "percent", "currency") ?? "decimal"];
    const currency = style === "currency" ? options.currency.toUpperCase() : undefined;
    if (style !== "decimal") {
      requireEnglish(locale, `the style ${style}`);
    }
    if (currency !== undefined && !SYMBOLS.has(currency)) {
      unsupported(`the currency ${currency}`);
    }
    const cents = currency && !WITHOUT_CENTS.includes(currency) ? 2 : 0;
    const least = digits(options.minimumFractionDigits, 0, 100);
    const most = digits(options.maximumFractionDigits, least ?? 0, 100) ?? Math.max(least ?? 0, style === "decimal" ? 3 : cents);
    const grouping = options.useGrouping ?? "auto";
    this.#options = {
      locale,
      style,
      ...(currency && { currency }),
      minimumIntegerDigits: digits(options.minimumIntegerDigits, 1, 21) ?? 1,
      minimumFractionDigits: least ?? Math.min(cents, most),
      maximumFractionDigits: most,
      useGrouping: grouping && choice(grouping === true ? "always" : grouping, "always", "auto"),
    };
  }

  resolvedOptions(): Options {
    return { ...this.#options };
  }

  format = (given: unknown): string => {
    const { style, currency } = this.#options;
    const text = this.#digits(exact(given));
    return style === "percent" ? `${text}%` : currency ? text.replace(/^-?/, (sign) => sign + SYMBOLS.get(currency)) : text;
  };

  #digits(value: number | bigint | string): string {
    const { locale, style, minimumIntegerDigits, minimumFractionDigits, maximumFractionDigits, useGrouping } = this.#options;
    if (typeof value === "number" && !Number.isFinite(value)) {
      return `${value}`.replace("Infinity", "∞");
    }
    const [mantissa, exponent = 0] = (Object.is(value, -0) ? "-0" : `${value}`).split("e");
    const [shift, groups] = [Number(exponent) + (style === "percent" ? 2 : 0), useGrouping === "auto" ? undefined : Boolean(useGrouping)];
    return native.format_decimal(locale, mantissa, shift, minimumIntegerDigits, minimumFractionDigits, maximumFractionDigits, groups);
  }
}
