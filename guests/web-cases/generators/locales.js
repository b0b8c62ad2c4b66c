// Uses of `Intl`, over locales, zones and options. Their answers change with CLDR, so they need Node 24.

import { below, either, maybe, pick, several, word } from "./dice.js";

const COMMON = `en en-US en-US en-GB en-AU en-CA en-IN de de-DE de-AT de-CH fr fr-CA fr-CH es es-MX es-419 it pt pt-BR pt-PT nl sv sv-SE da nb fi pl cs sk
  hu ro bg el ru uk tr he ar ar-EG hi bn ta ja ko zh zh-CN zh-TW zh-HK vi id ms sw lt lv et sl hr sr sr-Latn ca is cy ga`;
/** Others may be given, to search more widely. */
const LOCALES = process.env.LOCALES ?? COMMON;
const ZONES = [...Intl.supportedValuesOf("timeZone"), ..."UTC Etc/GMT+10 Etc/GMT-3 Asia/Kolkata europe/kyiv US/Pacific +05:30 -08".split(" ")];

const text = (/** @type {unknown} */ value) => JSON.stringify(value);
const locale = () => text(word(LOCALES));

/** @type {(choices: Record<string, string>, count?: number) => string} Has each option once in `count` times. */
function options(choices, count = 2) {
  const literal = (/** @type {string} */ it) => (/^(\d+|true|false)$/.test(it) ? it : text(it));
  return Object.entries(choices).map(([name, words]) => maybe(`${name}: ${literal(word(words))}, `, count)).join("");
}

function number() {
  const digits = () => `${below(1000)}${maybe(`${below(100000)}`)}${maybe(`.${below(1000)}`)}${maybe(`e${below(24) - 10}`, 4)}`.replace(/^0+(?=\d)/, "");
  return maybe("-", 4) + either(digits, digits, () => word("0 1 2 3 5 11 21 0.5 1.5 2.5 1.005 999.9995 1000 999999 1e6 2e6 1e21 0.00004"));
}

function numberFormat() {
  const style = either(
    () => "",
    () => 'style: "percent", ',
    () => `style: "currency", currency: "${word("USD EUR eur GBP JPY CHF PLN INR BRL KWD CAD SEK TRY XYZ")}", ${options({ currencyDisplay: "code name narrowSymbol", currencySign: "accounting" })}`,
    () => `style: "unit", unit: "${pick(Intl.supportedValuesOf("unit"))}${maybe(`-per-${word("hour second liter megabyte")}`, 4)}", ${options({ unitDisplay: "long narrow" })}`,
  );
  const digits = { minimumIntegerDigits: "2 5", minimumFractionDigits: "0 1 2", maximumFractionDigits: "0 2 5", minimumSignificantDigits: "1 3", maximumSignificantDigits: "1 3 6" };
  const rounding = { roundingMode: "ceil floor expand trunc halfCeil halfFloor halfTrunc halfEven", roundingPriority: "morePrecision lessPrecision", trailingZeroDisplay: "stripIfInteger" };
  const look = { notation: "compact compact scientific engineering", compactDisplay: "long", useGrouping: "true false min2", signDisplay: "never always exceptZero negative" };
  return `new Intl.NumberFormat(${locale()}, { ${style}${options(look, 3)}${options({ ...digits, ...rounding }, 7)}${options({ roundingIncrement: "5 25 50", numberingSystem: "latn deva thai" }, 20)}})`;
}

export const numbers = () => `${numberFormat()}.${either(() => `formatToParts(${number()})`, () => `format(${below(9) ? number() : word("NaN -Infinity 10n**22n '1.000000000000000000005'")})`)}`;
export const numberRanges = () => `${numberFormat()}.formatRange(${number()}, ${number()})`;

/** Until 2025, since Node may have other rules for later years. */
const time = () => 1000 * (below(6) ? 1.2e9 + below(4e8) : below(1.6e9)) + below(1000);

function dateFormat() {
  const date = () => options({ weekday: "long short narrow" }, 3) + options({ era: "long short" }, 12) + pick([0, 1, 2, 3, 4].map((it) => (it ? ["year", "month", "day"].slice(+(it === 1), 3 - +(it === 2)) : ["year", "month", "day"].filter(() => below(2))))).map((it) => options({ [it]: it === "month" ? "numeric 2-digit long short long short narrow" : "numeric numeric 2-digit" }, 1)).join("");
  const clock = () => [options({ hour: "numeric 2-digit" }, 1) + options({ dayPeriod: "long short narrow" }, 12), options({ minute: "numeric 2-digit" }, 1), options({ second: "numeric 2-digit" }, 1), options({ fractionalSecondDigits: "1 3" }, 3)].slice(0, 1 + below(4)).join("");
  const zoneName = () => options({ timeZoneName: "short long shortOffset longOffset shortGeneric longGeneric" }, 5);
  const fields = either(date, () => clock() + zoneName(), () => date() + clock() + zoneName(), () => options({ dateStyle: "full long medium short", timeStyle: "full long medium short" }));
  return `new Intl.DateTimeFormat(${locale()}, { ${fields}${options({ hour12: "true false", hourCycle: "h11 h12 h23 h24" }, 6)}${maybe(`timeZone: "${pick(ZONES)}"`)}})`;
}

export const times = () => `${dateFormat()}.${either(() => `format(${time()})`, () => `formatToParts(${time()})`, () => `resolvedOptions().${word("locale hourCycle timeZone weekday year")}`)}`;

/** @returns {string} */
export function timeRanges() {
  const start = time();
  return `${dateFormat()}.${word("formatRange formatRangeToParts")}(${start}, ${start + below(10) * 10 ** (3 + below(8))})`;
}

export const zones = () => `new Date(${time()}).toLocaleString(${maybe(locale()) || '"en-US"'}, { timeZone: "${pick(ZONES)}", ${options({ timeZoneName: "short long shortOffset longOffset shortGeneric longGeneric" }, 1)}})`;

/** @returns {string} */
export function phrases() {
  const style = options({ style: "long short narrow" });
  const units = "years months weeks days hours minutes seconds milliseconds microseconds nanoseconds";
  const sign = maybe("-", 5);
  return either(
    () => `new Intl.PluralRules(${locale()}, { ${options({ type: "ordinal", minimumFractionDigits: "1", maximumSignificantDigits: "2" }, 3)}}).${either(() => `select(${number()})`, () => "resolvedOptions()")}`,
    () => `new Intl.PluralRules(${locale()}).selectRange(${below(6)}, ${6 + below(30)})`,
    () => `new Intl.RelativeTimeFormat(${locale()}, { ${style}${options({ numeric: "auto" })}}).${word("format formatToParts")}(${maybe(word("-2 -1 0 1 2")) || number()}, "${word("second minutes hour day days week month quarter year")}")`,
    () => `new Intl.ListFormat(${locale()}, { ${style}${options({ type: "disjunction unit" })}}).${word("format formatToParts")}([${several(0, 4, () => text(word("a Isabel hielo ocho 11 שלום 中")))}])`,
    () => `new Intl.DurationFormat(${locale()}, { ${options({ style: "long narrow digital" })}${options({ hours: "numeric 2-digit long", milliseconds: "numeric", daysDisplay: "always", fractionalDigits: "0 2" }, 8)}}).${word("format format formatToParts resolvedOptions")}({ ${several(1, 4, () => `${word(units)}: ${sign}${word("0 1 2 5 30 1500")}`)} })`,
  );
}

/** @returns {string} */
export function names() {
  const [type, codes] = pick(Object.entries({ language: `${COMMON} xx de-1996 zh-Hant-HK en-Cyrl-XY`, region: "US GB DE HK MM CI 419 XY", script: "Latn Hans Cyrl Abcd", currency: "USD eur JPY CHF XYZ", calendar: "gregory roc ethioaa abc", dateTimeField: "era year weekOfYear dayPeriod timeZoneName" }));
  const tag = () => text(word(`${LOCALES} iw in-ID sh und zh-Hant EN-us de-1996 art-lojban en_US x-a default`) + maybe(`-u-${word("ca-islamicc hc-h23 kn kn-true nu-thai fw-mon co-phonebk")}`, 3) + maybe("-x-own", 9));
  return either(
    () => `new Intl.DisplayNames(${locale()}, { type: "${type}", ${options({ style: "short narrow", fallback: "none", languageDisplay: "standard" }, 3)}}).of("${word(codes)}")`,
    () => `[new Intl.Locale(${tag()}, { ${options({ region: "CH EG", script: "Cyrl", hourCycle: "h12", numeric: "true false", calendar: "buddhist" }, 6)}})].map((it) => [\`\${it}\`, it.${word("maximize().baseName minimize().baseName language script region calendar numeric hourCycle getWeekInfo() getTextInfo() getHourCycles() getCalendars() getNumberingSystems() getTimeZones()")}])`,
    () => `[Intl.getCanonicalLocales([${tag()}, ${tag()}]), Intl.NumberFormat.supportedLocalesOf(${tag()}), Intl.DateTimeFormat(${tag()}).resolvedOptions().locale]`,
  );
}

/** @returns {string} */
export function orders() {
  const words = () => word("a A ä Ä ae z Z å ö o ch h ll ñ n ı I i é e ß ss 2 10 a-b ab я Я ё α Ω");
  const prose = several(1, 9, () => word("Hello can't 3.14 Mr. Smith. é 👩‍👩‍👧 🇩🇪 ? ! , क्षि a_b привет ..."), pick([" ", " ", "", "\n"]));
  return either(
    () => `[${several(2, 8, () => text(words()))}].sort(new Intl.Collator(${locale()}, { ${options({ sensitivity: "base accent case", numeric: "true", caseFirst: "upper lower", ignorePunctuation: "true", collation: "phonebk trad" }, 4)}}).compare)`,
    () => `[...new Intl.Segmenter(${locale()}, { ${options({ granularity: "grapheme word sentence" }, 1)}}).segment(${text(prose)})].map(({ input, ...it }) => it)`,
  );
}
