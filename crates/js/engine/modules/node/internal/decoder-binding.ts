// The part of `StringDecoder` that is C++ in Node. Its state is seven bytes: up to four of an unfinished character, and these.

const [MISSING, BUFFERED, ENCODING] = [4, 5, 6];
const encodings = ["ascii", "utf8", "base64", "utf16le", "latin1", "hex", "buffer", "base64url"];

/** How many bytes at the end must wait, and for how many more. */
function unfinished(encoding: string, bytes: Uint8Array): [buffered: number, missing: number] {
  const { length } = bytes;
  if (encoding === "utf8") {
    const back = [1, 2, 3].find((it) => it > length || bytes[length - it] >> 6 !== 2) ?? 0;
    const size = back && back <= length ? Math.clz32(~bytes[length - back] << 24) : 0;
    return size > back && size <= 4 ? [back, size - back] : [0, 0];
  }
  if (encoding === "utf16le") {
    const odd = length % 2;
    return length > 1 && bytes[length - odd - 1] >> 2 === 0x36 ? [2 + odd, 2 - odd] : [odd, odd];
  }
  return encoding.startsWith("base64") && length % 3 ? [length % 3, 3 - (length % 3)] : [0, 0];
}

function decode(state: any, view: ArrayBufferView): string {
  const encoding = encodings[state[ENCODING]];
  const bytes = state[BUFFERED] ? engine.joined([state.subarray(0, state[BUFFERED]), engine.bytesOf(view)]) : engine.bytesOf(view);
  [state[BUFFERED], state[MISSING]] = unfinished(encoding, bytes);
  const end = bytes.length - state[BUFFERED];
  state.set(bytes.subarray(end));
  return state.constructor.from(bytes.buffer, bytes.byteOffset, end).toString(encoding);
}

function flush(state: any): string {
  const text = state.toString(encodings[state[ENCODING]], 0, state[BUFFERED]);
  state.fill(0, MISSING, ENCODING);
  return text;
}

export = {
  decode,
  encodings,
  flush,
  kBufferedBytes: BUFFERED,
  kEncodingField: ENCODING,
  kIncompleteCharactersEnd: 4,
  kIncompleteCharactersStart: 0,
  kMissingBytes: MISSING,
  kSize: 7,
};
