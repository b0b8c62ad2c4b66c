// The conversions of arguments that the web's APIs have in common.

import { native } from "./native.js";

/** The key of what an object shares with the other modules here, and not with a service. */
export const INNER = Symbol("inner");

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

export function isBinary(value: unknown): value is ArrayBuffer | ArrayBufferView {
  return ArrayBuffer.isView(value) || value instanceof ArrayBuffer;
}

/** A plain view of the same memory. */
export function bytesOf(value: unknown): Uint8Array {
  if (!isBinary(value)) {
    throw new TypeError("expected an ArrayBuffer or a view of one");
  }
  return value instanceof ArrayBuffer ? new Uint8Array(value) : new Uint8Array(value.buffer, value.byteOffset, value.byteLength);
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
export function pairsOf(value: unknown): unknown[][] {
  if (typeof value !== "object" || value === null) {
    throw new TypeError("expected an object or a list of pairs");
  }
  if (!(Symbol.iterator in value)) {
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
