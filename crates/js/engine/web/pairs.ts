// What headers, queries and forms have in common: a list of names and values, in which a name may repeat.

/** A subclass may build its `entries` on `keys`, so no method here calls another that it can replace. */
export const ENTRIES = Symbol("entries");

export abstract class Pairs<Value> {
  abstract [ENTRIES](): IteratorObject<[string, Value]>;

  entries(): IteratorObject<[string, Value]> {
    return this[ENTRIES]();
  }

  [Symbol.iterator](): IteratorObject<[string, Value]> {
    return this[ENTRIES]();
  }

  keys(): IteratorObject<string> {
    return unclosable(this[ENTRIES]().map((pair) => pair[0]));
  }

  values(): IteratorObject<Value> {
    return unclosable(this[ENTRIES]().map((pair) => pair[1]));
  }

  forEach(visit: (value: Value, name: string, all: this) => void, self?: unknown): void {
    this[ENTRIES]().forEach((pair) => visit.call(self, pair[1], pair[0], this));
  }
}

/** A `break` or a destructuring leaves the rest to be read. */
function unclosable<Item>(items: Iterator<Item>): IteratorObject<Item> {
  return Object.create(Iterator.prototype, { next: { value: () => items.next(), writable: true, configurable: true } });
}

export function entriesOf<Value>(list: () => [string, Value][]): IteratorObject<[string, Value]> {
  return unclosable(walk(list));
}

/** It sees changes that are made meanwhile. */
function* walk<Value>(list: () => [string, Value][]): Generator<[string, Value]> {
  for (let at = 0, pair; (pair = list()[at]); at++) {
    yield [pair[0], pair[1]];
  }
}

export function valuesNamed<Value>(list: [string, Value][], name: string): Value[] {
  return list.filter((pair) => pair[0] === name).map((pair) => pair[1]);
}

/** The new pair takes the place of the first with its name, and the others go. */
export function withOnly<Value>(list: [string, Value][], name: string, value: Value): [string, Value][] {
  const first = list.findIndex((pair) => pair[0] === name);
  return first < 0 ? [...list, [name, value]] : list.filter((pair, at) => at <= first || pair[0] !== name).with(first, [name, value]);
}
