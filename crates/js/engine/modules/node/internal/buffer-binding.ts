// The part of `Buffer` that is C++ in Node: encodings, searches and copies. Its callers have checked the types.

const { bytesOf, exactText, native, utf8 } = engine;

type Bytes = Uint8Array;

const CHARACTERS_AT_ONCE = 8192;

function outOfRange(): never {
  throw Object.assign(new RangeError("Index out of range"), { code: "ERR_OUT_OF_RANGE" });
}

/** `subarray` would make a `Buffer`, which is slower. */
function part(bytes: Bytes, start = 0, end = bytes.length): Bytes {
  if (start < 0 || end < 0 || end > bytes.length || start > bytes.length) {
    outOfRange();
  }
  return start < end ? new Uint8Array(bytes.buffer, bytes.byteOffset + start, end - start) : new Uint8Array();
}

function textOfUnits(units: Bytes | Uint16Array): string {
  let text = "";
  for (let at = 0; at < units.length; at += CHARACTERS_AT_ONCE) {
    text += Reflect.apply(String.fromCharCode, undefined, units.subarray(at, at + CHARACTERS_AT_ONCE));
  }
  return text;
}

function unitsOf(text: string): Uint16Array {
  const units = new Uint16Array(text.length);
  for (let at = 0; at < text.length; at++) {
    units[at] = text.charCodeAt(at);
  }
  return units;
}

const latin1 = (text: string) => (/[\u0100-\uffff]/.test(text) ? new Uint8Array(unitsOf(text)) : native.latin1_bytes(text));
/** Node reads only the low byte of each character. */
const narrowed = (text: string) => (/[\u0100-\uffff]/.test(text) ? textOfUnits(latin1(text)) : text);

/** It takes both alphabets, skips other characters, and stops at the first `=`. */
function base64(text: string): Bytes {
  try {
    return Uint8Array.fromBase64(text.replaceAll("-", "+").replaceAll("_", "/"));
  } catch {
    const digits = narrowed(text).split("=", 1)[0].replaceAll("-", "+").replaceAll("_", "/").replace(/[^\d+/A-Za-z]/g, "");
    return Uint8Array.fromBase64(digits.length % 4 === 1 ? digits.slice(0, -1) : digits);
  }
}

/** It stops at the first pair that is no number. */
function hex(text: string): Bytes {
  const digits = narrowed(text);
  const end = digits.search(/[^\da-fA-F]/);
  return Uint8Array.fromHex(digits.slice(0, (end < 0 ? digits.length : end) & ~1));
}

const ucs2 = (text: string) => new Uint8Array(unitsOf(text).buffer);
/** By Node's numbers for them. */
const ENCODERS = [latin1, utf8, base64, ucs2, latin1, hex, utf8, base64];
const UCS2 = 3;

function slicing(decode: (bytes: Bytes) => string): (bytes: Bytes, start?: number, end?: number) => string {
  return (bytes, start, end) => decode(part(bytes, start, end));
}

/** `fitting` gives the most bytes that end with a whole character. */
function writing(encode: (text: string) => Bytes, fitting = (_: Bytes, room: number) => room): (...given: any[]) => number {
  return (target: Bytes, text: unknown, offset = 0, most = Infinity) => {
    if (typeof text !== "string") {
      throw Object.assign(new TypeError("argument must be a string"), { code: "ERR_INVALID_ARG_TYPE" });
    }
    const [bytes, room] = [encode(text), Math.min(most, part(target, offset).length)];
    const written = bytes.length <= room ? bytes : bytes.subarray(0, fitting(bytes, room));
    target.set(written, offset);
    return written.length;
  };
}

function wholeUtf8(bytes: Bytes, room: number): number {
  while (room && bytes[room] >> 6 === 2) {
    room--;
  }
  return room;
}

function find(whole: Bytes, needle: Bytes, offset: number, encoding: number, isForward: boolean): number {
  const unit = encoding === UCS2 ? 2 : 1;
  const haystack = part(whole, 0, whole.length - (whole.length % unit));
  const asked = offset < 0 ? Math.trunc(offset) + haystack.length : Math.trunc(offset);
  if (!needle.length) {
    return Math.max(0, Math.min(asked, haystack.length));
  }
  if (needle.length < unit || (isForward ? asked + needle.length > haystack.length : asked < 0)) {
    return -1;
  }
  needle = part(needle, 0, needle.length - (needle.length % unit));
  for (let from = Math.max(0, asked - (asked % unit)); from >= 0; ) {
    const range = isForward ? part(haystack, from) : part(haystack, 0, Math.min(haystack.length, from + needle.length));
    const found = native.find_bytes(range, needle, isForward);
    const at = found === undefined ? -1 : found + (isForward ? from : 0);
    if (at < 0 || at % unit === 0) {
      return at;
    }
    from = isForward ? at + 1 : at - 1;
  }
  return -1;
}

function fill(target: Bytes, value: unknown, start: number, end: number, encoding?: string): number | undefined {
  if (start > end || end > target.length) {
    return -2;
  }
  const pattern = typeof value === "string" ? require("buffer").Buffer.from(value, encoding) : ArrayBuffer.isView(value) ? bytesOf(value) : Uint8Array.of(value as number);
  if (!pattern.length) {
    return -1;
  }
  const range = part(target, start, end);
  range.set(part(pattern, 0, Math.min(pattern.length, range.length)));
  for (let filled = pattern.length; filled < range.length; filled *= 2) {
    range.copyWithin(filled, 0, filled);
  }
}

function swapping(size: number): (bytes: Bytes) => Bytes {
  return (bytes) => {
    for (let at = 0; at < bytes.length; at += size) {
      part(bytes, at, at + size).reverse();
    }
    return bytes;
  };
}

/** Node's caller turns -1 into an error about a character. */
function orInvalid(name: string): (text: string) => unknown {
  const convert = Reflect.get(globalThis, name);
  return (text) => {
    try {
      return convert(text);
    } catch {
      return -1;
    }
  };
}

const writeLatin1 = writing(latin1);

export = {
  asciiSlice: slicing((bytes) => textOfUnits(bytes).replace(/[\x80-\xff]/g, (it) => String.fromCharCode(it.charCodeAt(0) & 127))),
  base64Slice: slicing((bytes) => bytes.toBase64()),
  base64urlSlice: slicing((bytes) => bytes.toBase64({ alphabet: "base64url", omitPadding: true })),
  hexSlice: slicing((bytes) => bytes.toHex()),
  latin1Slice: slicing(textOfUnits),
  ucs2Slice: slicing((bytes) => textOfUnits(new Uint16Array(bytes.slice(0, bytes.length & ~1).buffer))),
  utf8Slice: slicing(exactText),

  asciiWriteStatic: writeLatin1,
  base64Write: writing(base64),
  base64urlWrite: writing(base64),
  hexWrite: writing(hex),
  latin1WriteStatic: writeLatin1,
  ucs2Write: writing(ucs2, (_, room) => room & ~1),
  utf8WriteStatic: writing(utf8, wholeUtf8),

  atob: orInvalid("atob"),
  btoa: orInvalid("btoa"),
  byteLengthUtf8: (text: string) => utf8(text).length,
  // `assert` gives it any view.
  compare: (one: unknown, other: unknown) => native.compare_bytes(one instanceof Uint8Array ? one : bytesOf(one), other instanceof Uint8Array ? other : bytesOf(other)),
  compareOffset: (source: Bytes, target: Bytes, targetStart: number, sourceStart: number, targetEnd: number, sourceEnd: number) =>
    native.compare_bytes(part(source, sourceStart, sourceEnd), part(target, targetStart, targetEnd)),
  copy: (source: Bytes, target: Bytes, to: number, from: number, count: number) => (bytesOf(target).set(part(bytesOf(source), from, from + count), to), count),
  createUnsafeArrayBuffer: (size: number) => new ArrayBuffer(size),
  fill,
  indexOfBuffer: find,
  indexOfNumber: (bytes: Bytes, value: number, offset: number, isForward: boolean) => find(bytes, Uint8Array.of(value), offset, 0, isForward),
  indexOfString: (bytes: Bytes, text: string, offset: number, encoding: number, isForward: boolean) => find(bytes, ENCODERS[encoding](text), offset, encoding, isForward),
  isAscii: (value: unknown) => !/[\x80-\xff]/.test(textOfUnits(bytesOf(value))),
  isUtf8: (value: unknown) => !native.compare_bytes(utf8(exactText(bytesOf(value))), bytesOf(value)),
  kMaxLength: Number.MAX_SAFE_INTEGER,
  kStringMaxLength: 2 ** 29 - 24,
  setDetachKey: engine.ignore,
  swap16: swapping(2),
  swap32: swapping(4),
  swap64: swapping(8),
};
