// The module `torpor:key-value`. The template's torpor.d.ts describes it.

import { fetch } from "./fetch.js";
import { fairly } from "./loop.js";
import { native } from "./native.js";
import { TextDecoder } from "./text.js";
import { bytesOf, isBinary, oneOf, textOf, utf8 } from "./values.js";

/** It has what WASI's interface lacks. */
const STORES = "http://stores.self.torpor.internal/";
const PAGE_MAX = 1000;
const EXPIRY = ["ttlSeconds", "expiresAt"];
const WRITES: Record<string, string[]> = { set: ["value", ...EXPIRY], delete: [], increment: ["delta", ...EXPIRY], expire: EXPIRY };
const FORMS = ["text", "json", "bytes"] as const;
const decoder = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });

function keyOf(key: unknown): string {
  if (typeof key !== "string" || !key.isWellFormed()) {
    throw new TypeError("a key must be a well-formed string");
  }
  return key;
}

function listOf<T>(list: Iterable<T>): T[] {
  if (typeof list !== "object") {
    throw new TypeError("expected a list");
  }
  return [...list];
}

/** Other stores take other options, such as `expirationTtl`. `map` and its like add an index and a list, which are none. */
function refuseOptions(more: unknown[]): void {
  for (const given of typeof more[0] === "number" && Array.isArray(more[1]) ? [] : more) {
    const option = typeof given === "object" ? Object.entries(given ?? {}).find((it) => it[1] !== undefined)?.[0] : given;
    if (option !== undefined) {
      throw new TypeError(`the store has no such option: ${String(option)}`);
    }
  }
}

function stored(value: unknown): Uint8Array {
  if (typeof value !== "string" && !isBinary(value)) {
    throw new TypeError("expected bytes or a string");
  }
  return typeof value === "string" ? utf8(value) : bytesOf(value);
}

function read(bytes: Uint8Array | undefined, asked: unknown = "text"): unknown {
  refuseOptions(typeof asked === "object" ? [asked] : []);
  const form = oneOf(asked, FORMS);
  return !bytes ? null : form === "bytes" ? bytes : form === "text" ? decoder.decode(bytes) : JSON.parse(decoder.decode(bytes));
}

type Fields = Record<string, any>;

/** Its options, if it has no others than `known`. */
function optionsOf(more: unknown[], ...known: string[]): Fields {
  if (typeof more[0] !== "object" || !more[0]) {
    refuseOptions(more);
    return {};
  }
  const given: Fields = more[0];
  if (given instanceof Date) {
    throw new TypeError("the store takes a Date only as the option expiresAt");
  }
  refuseOptions([{ ...given, ...Object.fromEntries(known.map((name) => [name, undefined])) }, ...more.slice(1)]);
  return given;
}

/** Nothing for a key that lasts. */
function expiryOf({ ttlSeconds, expiresAt }: Fields): object | undefined {
  if (ttlSeconds !== undefined && (typeof ttlSeconds !== "number" || !(ttlSeconds > 0 && ttlSeconds < 2 ** 40))) {
    throw new TypeError("ttlSeconds must be a number above zero");
  }
  if (expiresAt !== undefined && (!(expiresAt instanceof Date) || !(expiresAt.getTime() >= 0))) {
    throw new TypeError("expiresAt must be a Date, from 1970 on");
  }
  return (ttlSeconds ?? expiresAt) && { ttl_ms: ttlSeconds && Math.ceil(ttlSeconds * 1000), expires_unix_ms: expiresAt?.getTime() };
}

function deltaOf(delta: unknown): string {
  if (typeof delta !== "bigint" && !Number.isSafeInteger(delta)) {
    throw new TypeError("a counter changes by a safe integer or a bigint");
  }
  return textOf(delta);
}

/** The sum is stored, so it must be neither rounded nor an error. */
function sumOf(sum: string, delta: unknown): number | bigint {
  return typeof delta !== "bigint" && Number.isSafeInteger(Number(sum)) ? Number(sum) : BigInt(sum);
}

const encoded = (value: unknown) => ({ value_base64: stored(value).toBase64() });

/** `null` stands for an absent key, as it does in what `get` gives. */
function conditionOf(given: unknown): object {
  const { key, value, exists } = optionsOf([given], "key", "value", "exists");
  if ((value === undefined) === (exists === undefined) || (exists !== undefined && typeof exists !== "boolean")) {
    throw new TypeError("a condition has a key, and either a value or `exists`");
  }
  return { key: keyOf(key), ...(value === undefined || value === null ? { exists: exists ?? false } : encoded(value)) };
}

function writeOf(given: unknown): object {
  const op = oneOf((given as Fields | undefined)?.op, Object.keys(WRITES));
  const write = optionsOf([given], "op", "key", ...WRITES[op]!);
  const { key, value, delta = 1 } = write;
  return { op, key: keyOf(key), ...expiryOf(write), ...(op === "set" && encoded(value)), ...(op === "increment" && { delta: deltaOf(delta) }) };
}

class Store {
  #name: string;

  constructor(name: string) {
    this.#name = name;
  }

  async #ask(path: string, body?: object): Promise<Fields> {
    const answer = await fetch(`${STORES}${encodeURIComponent(this.#name)}/${path}`, body && { method: "POST", body: JSON.stringify(body) });
    const fields = (await answer.json()) as Fields;
    if (!answer.ok) {
      throw Object.assign(new Error(`${fields.detail} (${fields.code})`), { code: fields.code, executed: fields.executed });
    }
    return fields;
  }

  #page(list: string, { prefix, cursor, limit }: Fields): Promise<Fields> {
    const text = (it: unknown) => encodeURIComponent(keyOf(it ?? ""));
    return this.#ask(`${list}?prefix=${text(prefix)}&after=${text(cursor)}&limit=${text(`${limit ?? PAGE_MAX}`)}`);
  }

  async batch(...more: unknown[]): Promise<Fields> {
    const given = optionsOf(more, "conditions", "writes");
    const writes = listOf<Fields>(given.writes ?? []);
    const { committed, failed, counters } = await this.#ask("batch", { conditions: listOf(given.conditions ?? []).map(conditionOf), writes: writes.map(writeOf) });
    const increments = writes.filter((it) => it.op === "increment");
    return { committed, failed, counters: (counters as string[]).map((sum, at) => sumOf(sum, increments[at]!.delta)) };
  }

  async expire(key: unknown, ...more: unknown[]): Promise<boolean> {
    const writes = [{ ...optionsOf(more, ...EXPIRY), op: "expire", key }];
    return (await this.batch({ conditions: [{ key, exists: true }], writes })).committed;
  }

  async list(...more: unknown[]): Promise<Fields> {
    const options = optionsOf(more, "prefix", "cursor", "limit", "form");
    const { items, next } = await this.#page("entries", options);
    const entries = (items as Fields[]).map(({ key, value, value_base64: code, expires_unix_ms: end }) => ({
      key,
      value: read(value === undefined ? Uint8Array.fromBase64(code) : utf8(value), options.form),
      expiresAt: end === undefined ? null : new Date(end),
    }));
    return { entries, cursor: next };
  }

  async get(key: unknown, form?: unknown, ...more: unknown[]): Promise<unknown> {
    refuseOptions(more);
    return (await this.getMany([key], form))[0];
  }

  async getMany(given: Iterable<unknown>, form?: unknown, ...more: unknown[]): Promise<unknown[]> {
    refuseOptions(more);
    const keys = listOf(given).map(keyOf);
    const found = new Map(await fairly(native.kv_get(this.#name, keys)));
    return keys.map((key) => read(found.get(key), form));
  }

  async has(key: unknown, ...more: unknown[]): Promise<boolean> {
    refuseOptions(more);
    return fairly(native.kv_has(this.#name, keyOf(key)));
  }

  async set(key: unknown, value: unknown, ...more: unknown[]): Promise<void> {
    return this.setMany([[key, value]], ...more);
  }

  async setMany(entries: Iterable<Iterable<unknown>>, ...more: unknown[]): Promise<void> {
    const [options, lists] = [optionsOf(more, ...EXPIRY), listOf(entries).map(listOf)];
    lists.forEach((it) => refuseOptions(it.slice(2)));
    if (expiryOf(options)) {
      return void (await this.batch({ writes: lists.map(([key, value]) => ({ ...options, op: "set", key, value })) }));
    }
    return fairly(native.kv_set(this.#name, lists.map(([key, value]) => [keyOf(key), stored(value)])));
  }

  async delete(key: unknown, ...more: unknown[]): Promise<void> {
    refuseOptions(more);
    return this.deleteMany([key]);
  }

  async deleteMany(keys: Iterable<unknown>, ...more: unknown[]): Promise<void> {
    refuseOptions(more);
    return fairly(native.kv_delete(this.#name, listOf(keys).map(keyOf)));
  }

  async increment(key: unknown, delta: number | bigint = 1, ...more: unknown[]): Promise<number | bigint> {
    const options = optionsOf(more, ...EXPIRY);
    if (expiryOf(options)) {
      return (await this.batch({ writes: [{ ...options, op: "increment", key, delta }] })).counters[0];
    }
    return sumOf(await fairly(native.kv_increment(this.#name, keyOf(key), deltaOf(delta))), delta);
  }

  async update(key: unknown, change: (current: unknown) => unknown, form?: unknown, ...more: unknown[]): Promise<unknown> {
    refuseOptions(more);
    for (;;) {
      const [current, swap] = native.kv_watch(this.#name, keyOf(key));
      const next = await change(read(current, form));
      if (await fairly(swap(stored(next)))) {
        return next;
      }
    }
  }

  async *keys(...more: unknown[]): AsyncGenerator<string> {
    const { prefix } = optionsOf(more, "prefix");
    let [keys, cursor]: [string[], string | undefined] = [[], undefined];
    do {
      if (prefix === undefined) {
        [keys, cursor] = await fairly(native.kv_keys(this.#name, cursor));
      } else {
        const page: Fields = await this.#page("keys", { prefix, cursor });
        [keys, cursor] = [page.items, page.next ?? undefined];
      }
      yield* keys;
    } while (cursor !== undefined);
  }
}

export function open(name: unknown = "default", ...more: unknown[]): Store {
  refuseOptions(more);
  return new Store(textOf(name));
}
