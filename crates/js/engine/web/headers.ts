// `Headers`. Names are kept in lower case, and each character of a value stands for a byte.

import { native, type Pair } from "./native.js";
import { ENTRIES, entriesOf, Pairs, valuesNamed, withOnly } from "./pairs.js";
import { exactText, INNER, pairsOf, utf8 } from "./values.js";

export const TOKEN = /^[!#$%&'*+.^_`|~0-9A-Za-z-]+$/;
const SPACE = "\t\n\r ";
// oxlint-disable-next-line no-control-regex
const NO_VALUE = /[\0\n\r\u0100-\uffff]/;

const BEYOND_ASCII = /[\x80-\uffff]/;

let isUtf8 = false;

/** From now on a value is text, and travels as UTF-8. That is so in workerd. */
export function useUtf8Headers(): void {
  isUtf8 = true;
}

/** Bytes that are no UTF-8 stay Latin-1. */
function shown<T extends string | null>(value: T): T {
  const text = isUtf8 && value && BEYOND_ASCII.test(value) && exactText(native.latin1_bytes(value));
  return text && !text.includes("\ufffd") ? (text as T) : value;
}

/** `spare` is below 1 if an argument is missing. */
function nameOf(given: unknown, spare = 1): string {
  if (spare < 1) {
    throw new TypeError("an argument is missing");
  }
  const name = `${given}`;
  if (!TOKEN.test(name)) {
    throw new TypeError(`${JSON.stringify(name)} is no header's name`);
  }
  return name.toLowerCase();
}

function valueOf(given: unknown, isText = isUtf8): string {
  const text = `${given}`;
  let start = 0;
  let end = text.length;
  while (start < end && SPACE.includes(text[start])) {
    start++;
  }
  while (start < end && SPACE.includes(text[end - 1])) {
    end--;
  }
  const trimmed = text.slice(start, end);
  const value = isText && BEYOND_ASCII.test(trimmed) ? Array.from(utf8(trimmed), (it) => String.fromCharCode(it)).join("") : trimmed;
  if (NO_VALUE.test(value)) {
    throw new TypeError("a header's value can hold no line break, no NUL and nothing beyond Latin-1");
  }
  return value;
}

export class Headers extends Pairs<string> {
  /** A change makes a new list, so copies can share one. */
  [INNER]: Pair[] = [];
  #isFixed = false;

  constructor(given?: unknown) {
    super();
    if (given instanceof Headers && given[Symbol.iterator] === Pairs.prototype[Symbol.iterator]) {
      this[INNER] = given[INNER];
    } else if (given !== undefined) {
      this[INNER] = pairsOf(given).map((pair) => [nameOf(pair[0]), valueOf(pair[1])]);
    }
  }

  /** Of a list that needs no checks. */
  static [INNER](list: Pair[], isFixed: boolean): Headers {
    const headers = new Headers();
    headers[INNER] = list;
    headers.#isFixed = isFixed;
    return headers;
  }

  [ENTRIES](): IteratorObject<Pair> {
    let seen: Pair[];
    let sorted: Pair[];
    return entriesOf(() => (seen === this[INNER] ? sorted : (sorted = combined((seen = this[INNER])))));
  }

  get(name: unknown): string | null {
    return shown(find(this[INNER], nameOf(name, arguments.length)));
  }

  getSetCookie(): string[] {
    return valuesNamed(this[INNER], "set-cookie").map(shown);
  }

  has(name: unknown): boolean {
    return find(this[INNER], nameOf(name, arguments.length)) !== null;
  }

  append(name: unknown, value: unknown): void {
    this.#become([...this[INNER], [nameOf(name, arguments.length - 1), valueOf(value)]]);
  }

  set(name: unknown, value: unknown): void {
    this.#become(withOnly(this[INNER], nameOf(name, arguments.length - 1), valueOf(value)));
  }

  delete(name: unknown): void {
    this.#become(without(this[INNER], nameOf(name, arguments.length)));
  }

  #become(list: Pair[]): void {
    if (this.#isFixed) {
      throw new TypeError("these headers are immutable: change those of a copy");
    }
    this[INNER] = list;
  }
}

/** For `node:http`, whose values have a character for each byte even in a Worker. */
export function byteHeaders(pairs: Pair[]): Headers {
  return Headers[INNER](pairs.map(([name, value]) => [nameOf(name), valueOf(value, false)]), false);
}

export function find(list: Pair[], name: string): string | null {
  let found: string | null = null;
  for (let at = 0; at < list.length; at++) {
    if (list[at][0] === name) {
      found = found === null ? list[at][1] : `${found}${name === "cookie" ? ";" : ","} ${list[at][1]}`;
    }
  }
  return found;
}

export function without(list: Pair[], ...names: string[]): Pair[] {
  return list.filter((pair) => !names.includes(pair[0]));
}

function combined(list: Pair[]): Pair[] {
  const names = [...new Set(list.map((pair) => pair[0]))].sort();
  return names.flatMap((name) => (name === "set-cookie" ? valuesNamed(list, name) : [find(list, name)!]).map((value): Pair => [name, shown(value)]));
}
