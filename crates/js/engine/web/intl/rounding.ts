// The digits that a number shows.

import { native } from "../native.js";
import { primitiveOf } from "../values.js";
import { choice, count, type Options } from "./options.js";

const INCREMENTS = [1, 2, 5, 10, 20, 25, 50, 100, 200, 250, 500, 1000, 2000, 2500, 5000];
const MODES = ["ceil", "floor", "expand", "trunc", "halfCeil", "halfFloor", "halfExpand", "halfTrunc", "halfEven"];

/** `digits` times ten to the power of `shift`. `digits` may be `NaN` or `Infinity`. */
export interface Exact {
  isNegative: boolean;
  digits: string;
  shift: number;
}

/** A bigint, or a number in a string, keeps all its digits. */
export function exact(given: unknown): Exact {
  const value: any = primitiveOf(given, "number");
  const number = typeof value === "bigint" ? Number(value) : +value;
  let text = `${typeof value === "bigint" ? value : number}`;
  if (typeof value === "string" && number && Number.isFinite(number)) {
    const parts = /^[-+]?(\d*)\.?(\d*)(?:e(.+))?$/i.exec(value.trim());
    text = parts ? `0${parts[1]}.${parts[2]}0e${parts[3] ?? 0}` : `${BigInt(value)}`;
  }
  const [digits, shift = 0] = text.replace("-", text[0] === "-" ? "" : "-").split("e");
  return { isNegative: number < 0 || Object.is(number, -0), digits, shift: Number(shift) };
}

/** The power of ten of the first digit that is not zero. */
export function magnitudeOf(digits: string, shift = 0): number | undefined {
  const [first, point] = [digits.search(/[1-9]/), `${digits}.`.indexOf(".")];
  return first < 0 ? undefined : shift + point - first - (first < point ? 1 : 0);
}

/** Gives the options as `resolvedOptions` does, in its two stretches. */
export function readDigits(options: Options, fractionMin: number, fractionMax: number, isCompact: boolean): [counts: Options, rounding: Options] {
  const minimumIntegerDigits = count("minimumIntegerDigits", options.minimumIntegerDigits, 1, 21) ?? 1;
  const { minimumFractionDigits, maximumFractionDigits, minimumSignificantDigits, maximumSignificantDigits } = options;
  const roundingIncrement = count("roundingIncrement", options.roundingIncrement, 1, 5000) ?? 1;
  if (!INCREMENTS.includes(roundingIncrement)) {
    throw new RangeError(`roundingIncrement must be one of ${INCREMENTS.join(", ")}`);
  }
  const roundingMode = choice(options, "roundingMode", MODES) ?? "halfExpand";
  let roundingPriority = choice(options, "roundingPriority", ["auto", "morePrecision", "lessPrecision"]) ?? "auto";
  const trailingZeroDisplay = choice(options, "trailingZeroDisplay", ["auto", "stripIfInteger"]) ?? "auto";

  const hasSignificant = minimumSignificantDigits !== undefined || maximumSignificantDigits !== undefined;
  const hasFraction = minimumFractionDigits !== undefined || maximumFractionDigits !== undefined;
  const counts: Options = { minimumIntegerDigits };
  if (roundingPriority === "auto" && isCompact && !hasSignificant && !hasFraction) {
    roundingPriority = "morePrecision";
    Object.assign(counts, { minimumFractionDigits: 0, maximumFractionDigits: 0, minimumSignificantDigits: 1, maximumSignificantDigits: 2 });
  } else {
    if (roundingPriority !== "auto" || !hasSignificant) {
      const least = count("minimumFractionDigits", minimumFractionDigits, 0, 100);
      const most = count("maximumFractionDigits", maximumFractionDigits, least ?? 0, 100);
      counts.minimumFractionDigits = least ?? Math.min(fractionMin, most ?? 100);
      counts.maximumFractionDigits = most ?? Math.max(least ?? 0, fractionMax);
    }
    if (roundingPriority !== "auto" || hasSignificant) {
      counts.minimumSignificantDigits = count("minimumSignificantDigits", minimumSignificantDigits, 1, 21) ?? 1;
      counts.maximumSignificantDigits = count("maximumSignificantDigits", maximumSignificantDigits, counts.minimumSignificantDigits, 21) ?? 21;
    }
  }
  if (roundingIncrement !== 1 && counts.minimumSignificantDigits) {
    throw new TypeError("roundingIncrement does not go with significant digits");
  }
  if (roundingIncrement !== 1 && counts.minimumFractionDigits !== counts.maximumFractionDigits) {
    throw new RangeError("roundingIncrement needs a fixed count of fraction digits");
  }
  return [counts, { roundingIncrement, roundingMode, roundingPriority, trailingZeroDisplay }];
}

/** The digits to show of a finite number times ten to the power of `scale`, with no sign. */
export function round({ isNegative, digits, shift }: Exact, scale: number, options: Options): string {
  const { maximumFractionDigits: fractionMax, maximumSignificantDigits: significantMax, roundingPriority } = options;
  const significantEnd = significantMax && (magnitudeOf(digits, shift + scale) ?? 0) - significantMax + 1;
  const bySignificant = roundingPriority === "auto" ? significantMax : significantEnd <= -fractionMax === (roundingPriority === "morePrecision");
  const rounded = native.round_decimal(isNegative ? `-${digits}` : digits, shift + scale, bySignificant ? significantEnd : -fractionMax, options.roundingIncrement, options.roundingMode);
  const [whole, own = ""] = rounded.split(".");
  const fractionMin = bySignificant ? options.minimumSignificantDigits - 1 - (magnitudeOf(rounded) ?? 0) : options.minimumFractionDigits;
  const fraction = own || options.trailingZeroDisplay === "auto" ? own.padEnd(fractionMin, "0") : "";
  return whole.padStart(options.minimumIntegerDigits, "0") + (fraction && `.${fraction}`);
}
