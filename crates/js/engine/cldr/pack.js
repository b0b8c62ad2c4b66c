// Usage: node cldr/pack.js FILE
//
// Packs the patterns and names that `Intl` needs, for src/locales/cldr.rs. The file has an index with a line `NAME OFFSET`
// for each locale, zone, set of plural rules and shared table, then a zero byte, and then deflated JSON objects.
// A locale's object has the offsets of its tables. A table with a `base` holds only what differs from the one at that offset.

import { writeFileSync } from "node:fs";
import { deflateRawSync } from "node:zlib";

import { localeTables } from "./locale-tables.js";
import { pluralTables, sharedTables, zoneTables } from "./shared-tables.js";
import { read, remap, supplemental } from "./source.js";

/** @typedef {import("./source.js").Table} Table */

/** CLDR has only a start of these. Node lacks them too, and so goes on to the next locale that was asked for. */
const SEEDS = `aa ab an ann apc arn az-Arab bal be-tarask bew bgn blt bm-Nkoo bqi bss byn ca-ES-valencia cad cch cho cic co cop cu dv el-polyton
  en-Dsrt en-Shaw frr gez gn ha-Arab hnj ht io iu jbo kaa kaj kcg kek ken kpe ku-Arab la lag lkt lld ltg lzz mdf mgo mhn mic mn-Mong
  mni-Mtei moh ms-Arab mus mww myv nr nv ny oka osa pap pi pis quc rhg rif sat-Deva sdh sgs sid skr sma smj sms ss ssy suz tig tpi trv
  trw ts und ve vo wa wal wbp za zh-Latn`.split(/\s+/);

const { parentLocale } = supplemental("parentLocales").parentLocales;
const { likelySubtags } = supplemental("likelySubtags");
const isKept = (/** @type {string} */ tag) => !SEEDS.some((seed) => `${tag}-`.startsWith(`${seed}-`));
const shorter = (/** @type {string} */ tag) => tag.replace(/-?[^-]+$/, "");
/** @type {string[]} */
const locales = read("core/availableLocales")?.availableLocales.full.filter(isKept);

/** @type {Buffer[]} */
const blobs = [];
/** @type {Map<string, number>} */
const offsets = new Map();
let length = 0;

/** @type {(table: Table) => number} */
function store(table) {
  const json = JSON.stringify(table);
  if (!offsets.has(json)) {
    offsets.set(json, length);
    length += blobs[blobs.push(deflateRawSync(json, { level: 9 })) - 1].length;
  }
  return Number(offsets.get(json));
}

/** @type {(table: Table, base: Table, offset: number) => number} */
function storeChanges(table, base, offset) {
  const changes = remap({ ...base, ...table }, (key) => JSON.stringify(table[key]) !== JSON.stringify(base[key]) && [key, table[key] ?? null]);
  const size = Object.keys(changes).length && JSON.stringify(changes).length;
  return size ? store(2 * size < JSON.stringify(table).length ? { base: offset, ...changes } : table) : offset;
}

/** @type {Map<string, { tables: Record<string, Table>, row: Table }>} */
const packed = new Map();

/** @type {(locale: string) => { tables: Record<string, Table>, row: Table }} */
function pack(locale) {
  const known = packed.get(locale);
  if (known) {
    return known;
  }
  const parentName = parentLocale[locale] ?? shorter(locale);
  const parent = locales.includes(parentName) ? pack(parentName) : undefined;
  const tables = localeTables(locale, parent?.tables);
  const row = remap(tables, (name, table) => [name, parent ? storeChanges(table, parent.tables[name], parent.row[name]) : store(table)]);
  packed.set(locale, { tables, row });
  return { tables, row };
}

/** @type {Map<string, string>} Each tag, with the locale that has its data. */
const tags = new Map(locales.map((it) => [it, it]));
for (const tag of read("core/defaultContent")?.defaultContent.filter(isKept).toSorted() ?? []) {
  tags.set(tag, tags.get(shorter(tag)) ?? shorter(tag));
}
for (const [tag, locale] of new Map(tags)) {
  const [language, script, region] = tag.split("-");
  const short = `${language}-${region}`;
  if (region && !tags.has(short) && (likelySubtags[short] ?? likelySubtags[language]).split("-")[1] === script) {
    tags.set(short, locale);
  }
}
tags.set("no-NO", "no");
// Node has only `nb`, with the same data.
tags.delete("nb-NO");

const index = [
  ...[...tags].map(([tag, locale]) => `${tag} ${store(pack(locale).row)}`),
  ...Object.entries(zoneTables).map(([name, zone]) => `zone:${name} ${store(zone)}`),
  ...Object.entries(pluralTables).map(([name, rules]) => `plurals:${name} ${store(rules)}`),
  ...Object.entries(sharedTables).map(([name, table]) => `shared:${name} ${store(table)}`),
];
writeFileSync(process.argv[2], Buffer.concat([Buffer.from(`\n${index.join("\n")}\n\0`), ...blobs]));
