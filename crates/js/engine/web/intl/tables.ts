// CLDR's patterns and names. ../../cldr has the shape of each table.

import { native } from "../native.js";

export type Table = Record<string, any>;

/** Remembers what `make` gives for each key. */
export function cached<K, T>(make: (key: K) => T): (key: K) => T {
  const known = new Map<K, T>();
  return (key) => known.get(key) ?? known.set(key, make(key)).get(key)!;
}

const tableAt: (offset: number) => Table = cached((offset) => {
  const own = JSON.parse(native.cldr_read(offset));
  return Object.setPrototypeOf(own, own.base === undefined ? null : tableAt(own.base));
});

/** A locale's offsets, a zone or a shared table. */
export const find = cached((name: string): Table | false => {
  const offset = native.cldr_find(name);
  return offset !== undefined && tableAt(offset);
});

export function shared(name: string): Table {
  return find(`shared:${name}`) as Table;
}

export function tableOf(locale: string, name: string): Table {
  return tableAt((find(locale) as Table)[name]);
}
