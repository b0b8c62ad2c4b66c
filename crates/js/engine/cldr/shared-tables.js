// The tables that hold for all locales.

import { byZone, read, remap, supplemental, under, UNITS } from "./source.js";

/** @typedef {import("./source.js").Table} Table */

const keywords = (/** @type {string} */ file) => read(`bcp47/bcp47/${file}`)?.keyword.u;
const unixMs = (/** @type {string | undefined} */ time) => time && Date.parse(`${time.replace(" ", "T")}Z`);
const zones = remap(keywords("timezone").tz, (id, it) => it._alias && id !== "unk" && [id, { names: it._alias.split(" "), region: it._region ?? (/^(utc|gmt)|\d/.test(id) ? undefined : id.slice(0, 2).toUpperCase()) }]);
const { metazoneInfo, metazones } = supplemental("metaZones").metaZones;
const periods = byZone(metazoneInfo.timezone);
const primary = supplemental("primaryZones").primaryZones;
const namesIn = (/** @type {string} */ region) => Object.values(zones).flatMap((it) => (it.region === region ? [it.names[0]] : [])).toSorted();
const { fractions, region: tenders } = supplemental("currencyData").currencyData;
const inUse = (/** @type {Table[]} */ list) => list.flatMap(Object.entries).flatMap(([code, it]) => (it._to || it._tender === "false" ? [] : [code]));

/** @type {Record<string, Table>} By each name of a zone, in lower case. */
export const zoneTables = Object.fromEntries(
  Object.values(zones).flatMap(({ names, region }) => {
    const [name] = names;
    const metazones = (periods[name] ?? []).map((/** @type {Table} */ { usesMetazone: it }) => ({
      name: it._mzone,
      from: unixMs(it._from),
      to: unixMs(it._to),
      daylightOffset: it._dstOffset && 3600 * Number.parseInt(it._dstOffset) + 60 * Number(it._dstOffset.split(":")[1] ?? 0),
    }));
    const zone = { name, region, isPrimary: region && (primary[region] === name || namesIn(region).length === 1), metazones };
    return names.map((/** @type {string} */ alias) => [alias.toLowerCase(), zone]);
  }),
);

/** @type {(text: string) => Table} Such as `n % 10 != 2..4,7`. */
function relation(text) {
  const [, name, modulus, sign, ranges] = /^([nivfte]) *(?:% *(\d+))? *(!?=) *([\d., ]+)$/.exec(text.trim()) ?? [];
  return { name, modulus: modulus && Number(modulus), isEqual: sign === "=", ranges: ranges.split(",").map((it) => it.split("..").map(Number)) };
}

/** @type {(rules: Table | undefined) => Table} */
const forms = (rules) =>
  remap(under(rules, "pluralRule-count-"), (form, text) => form !== "other" && [form, text.split(" @")[0].split(" or ").map((/** @type {string} */ it) => it.split(" and ").map(relation))]);
const [ordinals, { plurals: ranges }] = [supplemental("ordinals")["plurals-type-ordinal"], supplemental("pluralRanges")];

/** @type {Record<string, Table>} By locale. */
export const pluralTables = remap(supplemental("plurals")["plurals-type-cardinal"], (locale, rules) => {
  const [language] = locale.split("-");
  return [locale, { cardinal: forms(rules), ordinal: forms(ordinals[language]), ranges: under(ranges[language], "pluralRange-start-") }];
});

/** @type {Record<string, Table>} */
export const sharedTables = {
  aliases: remap(Object.assign({}, ...["calendar", "collation", "measure", "number", "timezone"].map(keywords)), (key, types) => {
    const pairs = Object.entries(types).flatMap(([type, it]) => (it._preferred ? [[type, it._preferred]] : (it._alias?.split(" ") ?? []).map((/** @type {string} */ alias) => [alias.toLowerCase(), type])));
    return [key, Object.fromEntries(pairs.filter(([alias]) => /^\w{3,8}(-\w{3,8})*$/.test(alias) && (!types[alias] || types[alias]._preferred)))];
  }),
  calendars: remap(supplemental("calendarPreferenceData").calendarPreferenceData, (region, names) => [region, names.map((/** @type {string} */ it) => it.replace("gregorian", "gregory"))]),
  currencyDigits: remap(fractions, (code, it) => it._digits !== "2" && [code, Number(it._digits)]),
  dayPeriods: remap(supplemental("dayPeriods").dayPeriodRuleSet, (locale, rules) => [locale, remap(rules, (name, it) => [name, it._at ? [] : [it._from, it._before].map((time) => Number.parseInt(time))])]),
  digits: remap(supplemental("numberingSystems").numberingSystems, (name, it) => [name, it._digits]),
  goldenZones: Object.fromEntries(metazones.map((/** @type {Table} */ { mapZone: it }) => [`${it._other} ${it._territory}`, it._type])),
  hours: remap(supplemental("timeData").timeData, (place, it) => [place, it._preferred]),
  lists: under(read("misc-full/main/und/listPatterns")?.main.und.listPatterns, "listPattern-type-"),
  regionCurrencies: remap(tenders, (region, list) => [region, inUse(list)[0]]),
  regionZones: Object.fromEntries(Object.values(zones).flatMap(({ region }) => (region ? [[region, namesIn(region)]] : []))),
  units: Object.fromEntries(UNITS.map((name) => [name, 1])),
  weeks: supplemental("weekData").weekData,
};
