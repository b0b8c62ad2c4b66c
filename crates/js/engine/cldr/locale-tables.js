// The tables of one locale, with only what `Intl` can show. A call unpacks only the tables that it needs.

import { byZone, read, remap, under, UNITS } from "./source.js";

/** @typedef {import("./source.js").Table} Table */

const WIDTHS = ["abbreviated", "wide", "narrow", "short"];
const STYLES = ["full", "long", "medium", "short"];
const FIELDS = ["era", "year", "quarter", "month", "week", "weekday", "day", "dayperiod", "hour", "minute", "second", "zone"];

/** @type {(forms: Table) => Table} Plural forms fall back to `other`. */
const plurals = (forms) => remap(forms, (count, text) => !count.includes("-") && (count === "other" || text !== forms.other) && [count, text]);

/** @type {(formats: Table | undefined) => Table[]} By power of ten. */
function compact(formats) {
  return Array.from({ length: 21 }, (_, power) => under(formats, `${10n ** BigInt(power)}-count-`)).reduce(
    (/** @type {Table[]} */ all, forms, power) => (forms.other ? Object.assign(all, { [power]: plurals(forms) }) : all),
    [],
  );
}

/** @type {(numbers: Table, currencies: Table, parent: Table | undefined) => Record<string, Table>} */
function numberTables(numbers, currencies, parent) {
  const systems = under(numbers, "symbols-numberSystem-");
  const of = (/** @type {string} */ kind, /** @type {string} */ system) => numbers[`${kind}-numberSystem-${system}`] ?? numbers[`${kind}-numberSystem-latn`];
  const formats = remap(systems, (system, { list: _, perMille: __, superscriptingExponent: ___, ...symbols }) => {
    const { standard, accounting } = of("currencyFormats", system);
    const patterns = { decimal: of("decimalFormats", system).standard, percent: of("percentFormats", system).standard, standard, accounting };
    return [system, { symbols, patterns, range: of("miscPatterns", system).range }];
  });
  const named = plurals(under(of("currencyFormats", numbers.defaultNumberingSystem), "unitPattern-count-"));
  return {
    numbers: { ...formats, system: numbers.defaultNumberingSystem, groupingMin: Number(numbers.minimumGroupingDigits), named },
    compact: remap(systems, (system) => {
      const { short, long } = of("decimalFormats", system);
      const money = [system, "latn"].map((it) => compact(of("currencyFormats", it).short?.standard)).find((it) => it.length) ?? [];
      return [system, { short: compact(short?.decimalFormat), long: compact(long?.decimalFormat), currency: money }];
    }),
    currencySymbols: remap(currencies, (code, { symbol, "symbol-alt-narrow": narrow, pattern, decimal, group }) => {
      // What a format leaves open is settled by the first locale that has it.
      const [usual, inherited] = [formats.latn, parent?.currencySymbols[code]?.format];
      const whole = { pattern: pattern ?? usual.patterns.standard, decimal: decimal ?? usual.symbols.decimal, group: group ?? usual.symbols.group };
      const format = (pattern ?? decimal ?? group) && (inherited && inherited.pattern === (pattern ?? inherited.pattern) ? inherited : whole);
      const own = { symbol: symbol === code ? undefined : symbol, narrow: narrow === symbol ? undefined : narrow, format };
      return Object.values(own).some(Boolean) && [code, own];
    }),
    currencyNames: remap(currencies, (code, it) => {
      const forms = plurals(under(it, "displayName-count-"));
      return (it.displayName ?? forms.other) && [code, { name: it.displayName, ...forms, other: forms.other === it.displayName ? undefined : forms.other }];
    }),
  };
}

/** @type {(units: Table) => Table} */
function unitTable(units) {
  const own = remap(units, (key, it) => {
    const name = key.replace(/^\w+-/, "");
    return name.split("-per-").every((part) => UNITS.includes(part)) && [name, { ...plurals(under(it, "unitPattern-count-")), per: it.perUnitPattern }];
  });
  return { ...own, per: units.per.compoundUnitPattern };
}

/** @type {(skeletons: Table, inherited?: Table) => Table} The first of two that fit as well is chosen, so a locale's own come before those that it inherits. */
function ownFirst(skeletons, inherited = {}) {
  const keys = [...Object.keys(skeletons).filter((it) => skeletons[it] !== inherited[it]).toSorted(), ...Object.keys(inherited)];
  return Object.fromEntries(keys.map((it) => [it, skeletons[it]]));
}

/** @type {(calendar: Table, parent: Table | undefined) => Table} */
function patternTable({ dateFormats, timeFormats, dateTimeFormats, "dateTimeFormats-atTime": atTime }, parent) {
  // A pattern with numerals of its own, such as Roman months, is left out.
  const styles = (/** @type {Table} */ table) => STYLES.map((style) => (table[style]._numbers ? "" : (table[style]._value ?? table[style])));
  return {
    dates: styles(dateFormats),
    times: styles(timeFormats),
    joints: styles(atTime.standard),
    rangeJoint: dateTimeFormats.medium,
    appended: dateTimeFormats.appendItems,
    skeletons: ownFirst(remap(dateTimeFormats.availableFormats, (skeleton, it) => !/[-QwW]/.test(skeleton) && [skeleton, it._value ?? it]), parent?.skeletons),
  };
}

/** @type {(calendar: Table) => Table} */
const rangeTable = (calendar) => remap(calendar.dateTimeFormats.intervalFormats, (skeleton, it) => !skeleton.includes("-") && [skeleton, typeof it === "string" ? it : under(it, "")]);

/** @type {(gregorian: Table) => Table} Keyed by a pattern's letter, and then by width. */
function nameTable({ months, days, dayPeriods, eras }) {
  const lists = (/** @type {Table} */ table) => WIDTHS.flatMap((width) => (table[width] ? [Object.values(under(table[width], ""))] : []));
  return {
    M: lists(months.format),
    L: lists(months["stand-alone"]),
    E: lists(days.format),
    c: lists(days["stand-alone"]),
    G: lists({ abbreviated: eras.eraAbbr, wide: eras.eraNames, narrow: eras.eraNarrow }),
    B: WIDTHS.slice(0, 3).map((width) => under(dayPeriods.format[width], "")),
  };
}

/** @type {(names: Table) => Record<string, Table>} */
function zoneTables({ zone, metazone, hourFormat, gmtFormat, gmtZeroFormat, regionFormat, fallbackFormat }) {
  const zones = byZone(zone);
  const names = (/** @type {string} */ width) =>
    remap({ ...metazone, ...zones }, (name, { [width]: it }) => it && [name, [it.standard, it.daylight, it.generic].map((text) => (text === "∅∅∅" ? "" : (text ?? ""))).join("|")]);
  return {
    zoneFormats: { hourFormat, gmtFormat, gmtZeroFormat, regionFormat, fallbackFormat },
    shortZones: names("short"),
    longZones: names("long"),
    cities: remap(zones, (name, it) => it.exemplarCity !== name.replace(/.*\//, "").replaceAll("_", " ") && [name, it.exemplarCity]),
  };
}

/** @type {(fields: Table) => Record<string, Table>} */
function fieldTables(fields) {
  const own = remap(fields, (key, it) => FIELDS.includes(key.replace(/-(short|narrow)$/, "")) && [key, it]);
  const tense = (/** @type {Table} */ it, /** @type {string} */ name) => plurals(under(it[`relativeTime-type-${name}`], "relativeTimePattern-count-"));
  return {
    fields: remap(own, (key, it) => [key, it.displayName]),
    relative: remap(own, (key, it) => it["relativeTime-type-past"] && [key, { ...under(it, "relative-type-"), past: tense(it, "past"), future: tense(it, "future") }]),
  };
}

/**
 * @param {string} locale
 * @param {Record<string, Table> | undefined} parent The tables of the locale from which it inherits.
 * @returns {Record<string, Table>}
 */
export function localeTables(locale, parent) {
  const main = (/** @type {string} */ kind, /** @type {string} */ file) => read(`${kind}-full/main/${locale}/${file}`)?.main[locale];
  const names = (/** @type {string} */ file) => remap(main("localenames", file)?.localeDisplayNames[file], (key, name) => !/-alt-(?!short$)|-menu-/.test(key) && [key, name]);
  const [{ gregorian }, { generic }] = ["ca-gregorian", "ca-generic"].map((file) => main("dates", file).dates.calendars);
  const [{ units }, display] = [main("units", "units"), main("localenames", "localeDisplayNames")?.localeDisplayNames];
  return {
    ...numberTables(main("numbers", "numbers").numbers, main("numbers", "currencies").numbers.currencies, parent),
    ...zoneTables(main("dates", "timeZoneNames").dates.timeZoneNames),
    ...fieldTables(main("dates", "dateFields").dates.fields),
    longUnits: unitTable(units.long),
    shortUnits: unitTable(units.short),
    narrowUnits: unitTable(units.narrow),
    dateNames: nameTable(gregorian),
    gregorianPatterns: patternTable(gregorian, parent?.gregorianPatterns),
    gregorianRanges: rangeTable(gregorian),
    genericPatterns: patternTable(generic, parent?.genericPatterns),
    genericRanges: rangeTable(generic),
    lists: under(main("misc", "listPatterns").listPatterns, "listPattern-type-"),
    languages: names("languages"),
    regions: names("territories"),
    scripts: names("scripts"),
    variants: names("variants"),
    calendars: { ...under(display?.types?.calendar, ""), ...display?.localeDisplayPattern },
  };
}
