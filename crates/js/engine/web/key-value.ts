// The module `torpor:key-value`. The template's torpor.d.ts describes it.

import { fairly } from "./loop.js";
import { native } from "./native.js";
import { TextDecoder } from "./text.js";
import { bytesOf, isBinary, oneOf, textOf, utf8 } from "./values.js";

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

/** Other stores take options there, such as `expirationTtl`. `map` and its like add an index and a list, which are none. */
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

class Store {
  #name: string;

  constructor(name: string) {
    this.#name = name;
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
    refuseOptions(more);
    return this.setMany([[key, value]]);
  }

  async setMany(entries: Iterable<Iterable<unknown>>, ...more: unknown[]): Promise<void> {
    refuseOptions(more);
    const lists = listOf(entries).map(listOf);
    lists.forEach((it) => refuseOptions(it.slice(2)));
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
    refuseOptions(more);
    if (typeof delta !== "bigint" && !Number.isSafeInteger(delta)) {
      throw new TypeError("a counter changes by a safe integer or a bigint");
    }
    const sum = await fairly(native.kv_increment(this.#name, keyOf(key), textOf(delta)));
    // The sum is stored, so it must be neither rounded nor an error.
    return typeof delta === "number" && Number.isSafeInteger(Number(sum)) ? Number(sum) : BigInt(sum);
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
    refuseOptions(more);
    let [keys, cursor] = await fairly(native.kv_keys(this.#name, undefined));
    for (yield* keys; cursor !== undefined; yield* keys) {
      [keys, cursor] = await fairly(native.kv_keys(this.#name, cursor));
    }
  }
}

export function open(name: unknown = "default", ...more: unknown[]): Store {
  refuseOptions(more);
  return new Store(textOf(name));
}
