// The arguments of streams' constructors, and the two queuing strategies.

import { dictionaryOf, INNER } from "../values.js";

export type Callback = (...given: any[]) => unknown;

export interface Strategy {
  highWaterMark: number;
  /** With none, each chunk counts as one. */
  size: ((chunk: any) => unknown) | undefined;
}

/** It is bound to its owner. */
export function callbackOf(owner: any, name: string): Callback | undefined {
  const callback = owner?.[name];
  if (callback !== undefined && typeof callback !== "function") {
    throw new TypeError(`${name} must be a function`);
  }
  return callback && bind(callback, owner);
}

const bind: (callback: Callback, owner: unknown) => Callback = Function.prototype.call.bind(Function.prototype.bind);

/** A source, a sink or a transformer. */
export function ownerOf(given: unknown): Record<string, any> | undefined {
  if (given !== undefined && Object(given) !== given) {
    throw new TypeError("expected an object");
  }
  return given as object | undefined;
}

export function strategyOf(given: unknown): Partial<Strategy> {
  const options = dictionaryOf(given);
  const { highWaterMark: mark } = options;
  const highWaterMark = mark === undefined ? undefined : +mark;
  const { size } = options;
  if (size !== undefined && typeof size !== "function") {
    throw new TypeError("size must be a function");
  }
  return { highWaterMark, size };
}

export function withMark({ highWaterMark, size }: Partial<Strategy>, usual: number): Strategy {
  if (highWaterMark !== undefined && !(highWaterMark >= 0)) {
    throw new RangeError("highWaterMark must be a number that is not negative");
  }
  return { highWaterMark: highWaterMark ?? usual, size };
}

export function checkedSize(size: number): number {
  if (!(size >= 0 && size < Infinity)) {
    throw new RangeError("a chunk's size must be finite, and not negative");
  }
  return size;
}

/** The state behind an object that a service holds. */
export function innerOf<Inner>(value: any, Kind: abstract new (...given: any[]) => Inner, name: string): Inner {
  const inner = value?.[INNER];
  if (inner instanceof Kind) {
    return inner;
  }
  throw new TypeError(`expected a ${name}`);
}

/** Only the modules here have `INNER`. */
export function requireInner(key: unknown): void {
  if (key !== INNER) {
    throw new TypeError("Illegal constructor");
  }
}

function markOf(options: unknown): number {
  const { highWaterMark } = dictionaryOf(options);
  if (highWaterMark === undefined) {
    throw new TypeError("highWaterMark is required");
  }
  return +highWaterMark;
}

const ofBytes = { size: (chunk: ArrayBufferView) => chunk.byteLength };
const ofChunks = { size: () => 1 };

export class ByteLengthQueuingStrategy {
  #highWaterMark: number;

  constructor(options: unknown) {
    this.#highWaterMark = markOf(options);
  }

  get highWaterMark(): number {
    return this.#highWaterMark;
  }

  get size(): Callback {
    return ofBytes.size;
  }
}

export class CountQueuingStrategy {
  #highWaterMark: number;

  constructor(options: unknown) {
    this.#highWaterMark = markOf(options);
  }

  get highWaterMark(): number {
    return this.#highWaterMark;
  }

  get size(): Callback {
    return ofChunks.size;
  }
}
