// `structuredClone`.

import { Blob, File } from "./blobs.js";
import { CryptoKey } from "./crypto/key.js";
import { isProxy } from "./environment.js";
import { UNTRANSFERABLE } from "./values.js";

const ERRORS = [EvalError, RangeError, ReferenceError, SyntaxError, TypeError, URIError];
const KINDS = [Map, Set, Date, RegExp, ArrayBuffer, Boolean, Number, String, WeakMap, WeakSet, Promise];

export function structuredClone(value: unknown, options?: { transfer?: Iterable<unknown> }): unknown {
  const moved = Array.from(options?.transfer ?? [], (it) => (it instanceof ArrayBuffer && !it.detached && !(UNTRANSFERABLE in it) ? it : refuse(it)));
  if (new Set(moved).size < moved.length) {
    refuse(moved[0]);
  }
  const copy = deepCopyOf(value);
  moved.forEach((buffer) => buffer.transfer(0));
  return copy;
}

function refuse(value: unknown): never {
  throw new DOMException(`${Object.prototype.toString.call(value)} could not be cloned`, "DataCloneError");
}

/** It keeps a stack of its own, as the engine's would end at about 150 levels. */
function deepCopyOf(root: unknown): unknown {
  const copies = new Map<object, unknown>();
  const unfilled: Iterator<unknown>[] = [];

  function inner(value: any): any {
    if (typeof value === "function" || typeof value === "symbol") {
      refuse(value);
    }
    if (typeof value !== "object" || value === null) {
      return value;
    }
    if (!copies.has(value)) {
      if (isProxy(value)) {
        refuse({});
      }
      const copy = shellOf(value, inner);
      copies.set(value, copy);
      unfilled.push(fill(copy, value, inner));
    }
    return copies.get(value);
  }

  const copy = inner(root);
  while (unfilled.length) {
    if (unfilled.at(-1)!.next().done) {
      unfilled.pop();
    }
  }
  return copy;
}

/** Yields after each part, so that this is filled before the next one. */
function* fill(copy: object, value: any, inner: (it: unknown) => any): Iterator<unknown> {
  const copyField = (name: string, enumerable: boolean) =>
    Object.defineProperty(copy, name, { value: inner(value[name]), writable: true, configurable: true, enumerable });
  if (copy instanceof Map) {
    for (const [key, entry] of Map.prototype.entries.call(value)) {
      const copied = inner(key);
      yield copied;
      yield copy.set(copied, inner(entry));
    }
  } else if (copy instanceof Set) {
    for (const entry of Set.prototype.values.call(value)) {
      yield copy.add(inner(entry));
    }
  } else if (copy instanceof Error) {
    for (const name of ["stack", "cause"].filter((it) => it in value)) {
      yield copyField(name, false);
    }
  } else if (Array.isArray(copy) || copy.constructor === Object) {
    for (const name of Object.keys(value)) {
      yield copyField(name, true);
    }
  }
}

/** An object of the same kind, without the values that could lead back to it. */
function shellOf(value: any, inner: (it: unknown) => any): object {
  if (Array.isArray(value)) {
    return Object.assign([], { length: value.length });
  }
  if (ArrayBuffer.isView(value)) {
    // The rest of a pool is other `Buffer`s, and may hold secrets.
    return UNTRANSFERABLE in value.buffer && value instanceof Uint8Array ? new Uint8Array(value) : copyOfView(value, inner(value.buffer));
  }
  if (value instanceof DOMException) {
    return new DOMException(value.message, value.name);
  }
  if (Error.isError(value)) {
    return new (ERRORS.find((it) => it.name === value.name) ?? Error)(Object.getOwnPropertyDescriptor(value, "message")?.value);
  }
  if (value instanceof Blob) {
    return value instanceof File ? new File([value], value.name, value) : new Blob([value], value);
  }
  // A class of the service's own may have any tag.
  const tag = KINDS.find((it) => value instanceof it)?.name ?? Object.prototype.toString.call(value).slice(8, -1);
  const isBuiltIn = /^Arguments$|^(Async)?Generator$|^[\w ]+ Iterator$|^Iterator Helper$/.test(tag) || Reflect.get(globalThis, tag)?.prototype?.isPrototypeOf(value);
  switch (isBuiltIn ? tag : "Object") {
    case "Object":
      return {};
    case "Map":
      return new Map();
    case "Set":
      return new Set();
    case "Date":
      return new Date(Date.prototype.getTime.call(value));
    case "RegExp":
      return new RegExp(value);
    case "ArrayBuffer":
      return value.detached ? refuse(value) : copyOfBuffer(value);
    case "BigInt":
    case "Boolean":
    case "Number":
    case "String":
      return Object(Reflect.get(globalThis, tag).prototype.valueOf.call(value));
    default:
      return value instanceof CryptoKey ? value : refuse(value);
  }
}

function copyOfView(view: any, buffer: ArrayBuffer): ArrayBufferView {
  const kind = Reflect.get(Uint8Array.prototype, Symbol.toStringTag, view);
  const View = Reflect.get(globalThis, kind ?? "DataView");
  try {
    // Both throw for a view that its buffer has shrunk under.
    void (kind ? Uint8Array.prototype.at.call(view, 0) : view.byteLength);
  } catch {
    refuse(view);
  }
  return new View(buffer, view.byteOffset, followsBuffer(view) ? undefined : kind ? view.length : view.byteLength);
}

/** Only growth tells whether a view has a length of its own. */
function followsBuffer(view: ArrayBufferView<ArrayBuffer>): boolean {
  const { buffer, byteLength } = view;
  if (!buffer.resizable) {
    return false;
  }
  const size = buffer.byteLength;
  buffer.resize(Math.min(buffer.maxByteLength, size + Float64Array.BYTES_PER_ELEMENT));
  const hasGrown = view.byteLength > byteLength;
  buffer.resize(size);
  return hasGrown;
}

function copyOfBuffer(buffer: ArrayBuffer): ArrayBuffer {
  const copy = new ArrayBuffer(buffer.byteLength, buffer.resizable ? buffer : undefined);
  new Uint8Array(copy).set(new Uint8Array(buffer));
  return copy;
}
