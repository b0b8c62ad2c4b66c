// The conversions of arguments that the web's APIs have in common.

import { native } from "./native.js";

/** The key of what an object shares with the other modules here, and not with a service. */
export const INNER = Symbol("inner");

/** Marks the `ArrayBuffer` that small `Buffer`s share. To transfer it would empty them all. */
export const UNTRANSFERABLE = Symbol("untransferable");

/** A job with a path under it is a message of the queue that the rest names. */
export const QUEUES = "/.queues/";

export function textOf(value: unknown): string {
  return `${value}`.toWellFormed();
}

/** It tries `valueOf` and `toString` on any object. */
const ordinaryPrimitive = Date.prototype[Symbol.toPrimitive];

export function primitiveOf(value: any, hint: "default" | "number"): unknown {
  if (Object(value) !== value) {
    return value;
  }
  const own = value[Symbol.toPrimitive];
  return own ? own.call(value, hint) : ordinaryPrimitive.call(value, "number");
}

export function utf8(value: unknown): Uint8Array {
  return native.encode(textOf(value));
}

const decodeExactly = native.decoder("utf-8", false, true)![1];

/** It keeps a byte order mark. */
export function exactText(bytes: Uint8Array): string {
  return decodeExactly(bytes, true);
}

export function isBinary(value: unknown): value is ArrayBufferLike | ArrayBufferView {
  return ArrayBuffer.isView(value) || value instanceof ArrayBuffer || value instanceof SharedArrayBuffer;
}

/** A plain view of the same memory. A buffer that was transferred is empty. */
export function bytesOf(value: unknown): Uint8Array {
  if (!isBinary(value)) {
    throw new TypeError("expected an ArrayBuffer or a view of one");
  }
  const buffer = ArrayBuffer.isView(value) ? value.buffer : value;
  return buffer.byteLength ? new Uint8Array(buffer, (value as ArrayBufferView).byteOffset, value.byteLength) : new Uint8Array();
}

/** As Web IDL converts a number with `EnforceRange`. */
export function integerOf(value: unknown, name: string, max = 2 ** 32 - 1): number {
  const integer = Math.trunc(+(value as number));
  if (!(integer >= 0 && integer <= max)) {
    throw new TypeError(`${name} must be a number from 0 to ${max}, and is ${value}`);
  }
  return Math.abs(integer);
}

export function dictionaryOf(value: unknown): Record<string, any> {
  if (value !== undefined && typeof value !== "object" && typeof value !== "function") {
    throw new TypeError("expected an object with options");
  }
  return value ?? {};
}

export function joined(parts: Uint8Array[]): Uint8Array {
  const whole = new Uint8Array(parts.reduce((sum, part) => sum + part.length, 0));
  let at = 0;
  for (const part of parts) {
    whole.set(part, at);
    at += part.length;
  }
  return whole;
}

/** The entries of a record, or of a sequence of pairs. */
export function pairsOf(value: any): unknown[][] {
  if ((typeof value !== "object" && typeof value !== "function") || value === null) {
    throw new TypeError("expected an object or a list of pairs");
  }
  if (value[Symbol.iterator] === undefined) {
    return Object.entries(value);
  }
  return Array.from(value as Iterable<Iterable<unknown>>, (entry) => {
    const pair = typeof entry === "object" ? [...entry] : [];
    if (pair.length !== 2) {
      throw new TypeError("each entry must be a name and a value");
    }
    return pair;
  });
}

export function oneOf<T extends string>(value: unknown, allowed: readonly T[], Refusal: ErrorConstructor = TypeError): T {
  if (!allowed.includes(`${value}` as T)) {
    throw new Refusal(`${value} is not one of ${allowed.join(", ")}`);
  }
  return `${value}` as T;
}

/** Adds properties as the language adds its own: writable, and not enumerable. */
export function define(target: object, properties: object): void {
  for (const [name, value] of Object.entries(properties)) {
    Object.defineProperty(target, name, { value, writable: true, configurable: true });
  }
}

export function ignore(): void {}
