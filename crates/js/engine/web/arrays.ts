// QuickJS's own `Array.fromAsync` does not wait for an iterator to close, and closes one that has ended.

import { define } from "./values.js";

define(Array, {
  async fromAsync(this: any, source: any, map: any = undefined, self: unknown = undefined): Promise<unknown[]> {
    if (map !== undefined && typeof map !== "function") {
      throw new TypeError("the second argument must be a function");
    }
    const isIterable = (source[Symbol.asyncIterator] ?? source[Symbol.iterator] ?? null) !== null;
    const items = isIterable ? source : Array.from(source);
    const all = Reflect.construct(typeof this === "function" && this.prototype ? this : Array, isIterable ? [] : [items.length]);
    let count = 0;
    for await (const item of items) {
      const value = map ? await map.call(self, item, count) : item;
      Object.defineProperty(all, count++, { value, writable: true, enumerable: true, configurable: true });
    }
    return Object.assign(all as unknown[], { length: count });
  },
});
