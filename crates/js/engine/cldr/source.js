// Reads Unicode's CLDR from its npm packages.

import { existsSync, readFileSync } from "node:fs";

/** @typedef {Record<string, any>} Table */

/**
 * @param {string} path
 * @returns {Table | undefined}
 */
export function read(path) {
  const file = new URL(`../node_modules/cldr-${path}.json`, import.meta.url);
  return existsSync(file) ? JSON.parse(readFileSync(file, "utf8")) : undefined;
}

/** @type {(name: string) => Table} */
export const supplemental = (name) => read(`core/supplemental/${name}`)?.supplemental;

/**
 * Maps each entry to a new one, or to nothing.
 * @param {Table | undefined} table
 * @param {(key: string, value: any) => [string, unknown] | false | undefined | null} change
 * @returns {Table}
 */
export function remap(table, change) {
  return Object.fromEntries(Object.entries(table ?? {}).flatMap(([key, value]) => [change(key, value) || []].filter((it) => it[1] !== undefined)));
}

/** @type {(table: Table | undefined, prefix: string) => Table} The entries whose keys start so, without that start. */
export const under = (table, prefix) => remap(table, (key, value) => key.startsWith(prefix) && !key.includes("-alt-") && [key.slice(prefix.length), value]);

/** @type {(table: Table, prefix?: string) => Table} CLDR nests a zone's name at each slash. */
export function byZone(table = {}, prefix = "") {
  const isZone = (/** @type {any} */ value) => Array.isArray(value) || "_type" in value;
  return Object.assign({}, ...Object.entries(table).map(([key, value]) => (isZone(value) ? { [prefix + key]: value } : byZone(value, `${prefix}${key}/`))));
}

/** What `Intl.NumberFormat` accepts, alone or as `X-per-Y`. */
export const UNITS = `acre bit byte celsius centimeter day degree fahrenheit fluid-ounce foot gallon gigabit gigabyte gram hectare hour inch
  kilobit kilobyte kilogram kilometer liter megabit megabyte meter microsecond mile mile-scandinavian milliliter millimeter millisecond
  minute month nanosecond ounce percent petabyte pound second stone terabit terabyte week yard year`.split(/\s+/);
