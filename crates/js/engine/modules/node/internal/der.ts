// As much of DER as it takes to change a key's or a signature's wrapping.

type Bytes = Uint8Array;

/** The values in a run of them, each whole and without its tag and length. */
function split(bytes: Bytes): { tag: number; whole: Bytes; content: Bytes }[] {
  const values = [];
  for (let at = 0; at < bytes.length; ) {
    const digits = bytes[at + 1] < 128 ? 0 : bytes[at + 1] - 128;
    const start = at + 2 + digits;
    const end = start + (digits ? bytes.subarray(at + 2, start).reduce((sum, it) => sum * 256 + it, 0) : bytes[at + 1]);
    if (!(end <= bytes.length)) {
      throw new Error("this is not DER");
    }
    values.push({ tag: bytes[at], whole: bytes.subarray(at, end), content: bytes.subarray(start, end) });
    at = end;
  }
  return values;
}

function wrap(tag: number, ...parts: Bytes[]): Bytes {
  const length = parts.reduce((sum, it) => sum + it.length, 0);
  const head = length < 128 ? [length] : length < 256 ? [0x81, length] : [0x82, length >> 8, length];
  return engine.joined([Uint8Array.of(tag, ...head), ...parts]);
}

/** The members of a sequence. */
const members = (bytes: Bytes) => split(split(bytes)[0].content);
const sequence = (...parts: Bytes[]) => wrap(0x30, ...parts);
const trimmed = (number: Bytes) => number.subarray(number.findIndex(Boolean));
const integer = (number: Bytes) => wrap(2, new Uint8Array(trimmed(number)[0] >> 7), trimmed(number));

export = { integer, members, sequence, trimmed, wrap };
