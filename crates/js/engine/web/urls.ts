// `URL` and `URLSearchParams`.

import { native, type Pair } from "./native.js";
import { ENTRIES, entriesOf, Pairs, valuesNamed, withOnly } from "./pairs.js";
import { INNER, pairsOf, textOf } from "./values.js";

/** The origin follows them. */
export const PARTS = ["href", "protocol", "username", "password", "host", "hostname", "port", "pathname", "search", "hash"];

function parse(url: unknown, base: unknown): string[] | undefined {
  return native.parse_url(textOf(url), base === undefined ? base : textOf(base));
}

function parseQuery(query: string): Pair[] {
  return native.parse_query(query.startsWith("?") ? query.slice(1) : query);
}

/** Two names of a record may be one once they are well formed. */
function listOf(given: object): Pair[] {
  const list = pairsOf(given).map((pair) => pair.map(textOf) as Pair);
  return Symbol.iterator in given ? list : [...new Map(list)];
}

export class URL {
  declare href: string;
  declare protocol: string;
  declare username: string;
  declare password: string;
  declare host: string;
  declare hostname: string;
  declare port: string;
  declare pathname: string;
  declare search: string;
  declare hash: string;
  #parts: string[];
  #query?: URLSearchParams;

  static {
    PARTS.forEach((part, at) =>
      Object.defineProperty(this.prototype, part, {
        configurable: true,
        enumerable: true,
        get(this: URL) {
          return this.#parts[at];
        },
        set(this: URL, value: unknown) {
          this.#parts = native.set_url_part(this.href, part, textOf(value)) ?? this.#parts;
          if (this.#query) {
            this.#query[INNER].list = parseQuery(this.search);
          }
        },
      }),
    );
  }

  constructor(url: unknown, base?: unknown) {
    const parts = parse(url, base);
    if (!parts) {
      throw new TypeError(`Invalid URL: ${url}`);
    }
    this.#parts = parts;
  }

  static canParse(url: unknown, base?: unknown): boolean {
    return parse(url, base) !== undefined;
  }

  static parse(url: unknown, base?: unknown): URL | null {
    return URL.canParse(url, base) ? new URL(url, base) : null;
  }

  get origin(): string {
    return this.#parts[PARTS.length];
  }

  get searchParams(): URLSearchParams {
    this.#query ??= new URLSearchParams(this.search);
    this.#query[INNER].url = this;
    return this.#query;
  }

  toString(): string {
    return this.href;
  }

  toJSON(): string {
    return this.href;
  }
}

export class URLSearchParams extends Pairs<string> {
  [INNER]: { list: Pair[]; url?: URL };

  constructor(given?: unknown) {
    super();
    this[INNER] = { list: Object(given) === given ? listOf(given as object) : parseQuery(textOf(given ?? "")) };
  }

  get size(): number {
    return this[INNER].list.length;
  }

  [ENTRIES](): IteratorObject<Pair> {
    return entriesOf(() => this[INNER].list);
  }

  get(name: unknown): string | null {
    return valuesNamed(this[INNER].list, textOf(name))[0] ?? null;
  }

  getAll(name: unknown): string[] {
    return valuesNamed(this[INNER].list, textOf(name));
  }

  has(name: unknown, value?: unknown): boolean {
    return this[INNER].list.some((pair) => matches(pair, name, value));
  }

  append(name: unknown, value: unknown): void {
    this[INNER].list.push([textOf(name), textOf(value)]);
    this.#become(this[INNER].list);
  }

  set(name: unknown, value: unknown): void {
    this.#become(withOnly(this[INNER].list, textOf(name), textOf(value)));
  }

  delete(name: unknown, value?: unknown): void {
    this.#become(this[INNER].list.filter((pair) => !matches(pair, name, value)));
  }

  sort(): void {
    this.#become(this[INNER].list.toSorted(([one], [other]) => Number(one > other) - Number(one < other)));
  }

  toString(): string {
    return native.write_query(this[INNER].list);
  }

  #become(list: Pair[]): void {
    this[INNER].list = list;
    if (this[INNER].url) {
      this[INNER].url.search = native.write_query(list);
    }
  }
}

function matches(pair: Pair, name: unknown, value: unknown): boolean {
  return pair[0] === textOf(name) && (value === undefined || pair[1] === textOf(value));
}
