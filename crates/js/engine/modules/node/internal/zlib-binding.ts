// The part of `node:zlib` that is C++ in Node, on the coders of `CompressionStream`.

const { native, stub } = engine;
const { zlib: constants } = internalBinding("constants");

type Bytes = Uint8Array;
type Order = [flush: number, input: Bytes | null, inputAt: number, inputLength: number, output: Bytes, outputAt: number, room: number];

const { DEFLATE, INFLATE, GZIP, GUNZIP, DEFLATERAW, INFLATERAW, UNZIP, BROTLI_DECODE, BROTLI_ENCODE, BROTLI_OPERATION_FINISH, Z_FINISH } = constants;
const FORMATS = { [DEFLATE]: "deflate", [INFLATE]: "deflate", [GZIP]: "gzip", [GUNZIP]: "gzip", [DEFLATERAW]: "deflate-raw", [INFLATERAW]: "deflate-raw", [BROTLI_DECODE]: "brotli" };

class Zlib {
  declare onerror: (message: string, errno: number, code: string) => void;
  #mode: number;
  /** The level of zlib, or Brotli's quality and window. */
  #settings: number[] = [];
  #state!: Uint32Array;
  #done!: Callback;
  #step: ((input: Bytes, flush: number) => [taken: number, made: Bytes, hasEnded: boolean]) | undefined;
  /** What was made, and had no room yet. */
  #made: Bytes = new Uint8Array();
  #hasEnded = false;
  #isGzip = false;

  constructor(mode: number) {
    this.#mode = mode;
  }

  init(...given: any[]): boolean {
    const isBrotli = this.#mode >= BROTLI_DECODE;
    [this.#state, this.#done] = given.slice(isBrotli ? 1 : 4);
    // A parameter that is not given has all its bits set.
    const parameter = (name: string, usual: string) => (~given[0][constants[name]] ? given[0][constants[name]] : constants[usual]);
    this.#settings = isBrotli ? [parameter("BROTLI_PARAM_QUALITY", "BROTLI_DEFAULT_QUALITY"), parameter("BROTLI_PARAM_LGWIN", "BROTLI_DEFAULT_WINDOW")] : [given[1]];
    if (given[isBrotli ? 3 : 6]) {
      stub("dictionaries for node:zlib")();
    }
    if (this.#packs() && !isBrotli && given[0] < constants.Z_MAX_WINDOWBITS) {
      stub("a smaller windowBits for node:zlib")();
    }
    return true;
  }

  write(...order: Order): void {
    engine.setImmediate(() => this.writeSync(...order) && this.#done());
  }

  writeSync(...[flush, input, inputAt, inputLength, output, outputAt, room]: Order): boolean {
    let rest = engine.bytesOf(input ?? new Uint8Array()).subarray(inputAt, inputAt + inputLength);
    try {
      for (let hasMoved = true; ; ) {
        const count = Math.min(room, this.#made.length);
        output.set(this.#made.subarray(0, count), outputAt);
        [this.#made, outputAt, room] = [this.#made.subarray(count), outputAt + count, room - count];
        // Another member of gzip may follow.
        if (this.#hasEnded && this.#isGzip && !this.#packs() && rest[0] && !this.#made.length) {
          this.reset();
        }
        if (!room || this.#hasEnded || !hasMoved) {
          break;
        }
        const [taken, made, hasEnded] = this.#take(rest, flush);
        [rest, this.#made, this.#hasEnded] = [rest.subarray(taken), made, hasEnded];
        hasMoved = Boolean(taken || made.length);
      }
    } catch (error) {
      this.onerror((error as Error).message, constants.Z_DATA_ERROR, "Z_DATA_ERROR");
      return false;
    }
    if (room && !this.#hasEnded && flush === (this.#mode >= BROTLI_DECODE ? BROTLI_OPERATION_FINISH : Z_FINISH)) {
      this.onerror("unexpected end of file", constants.Z_BUF_ERROR, "Z_BUF_ERROR");
      return false;
    }
    this.#state.set([room, rest.length]);
    return true;
  }

  reset(): void {
    [this.#step, this.#made, this.#hasEnded] = [undefined, new Uint8Array(), false];
  }

  close(): void {
    this.#step = undefined;
  }

  params(): void {
    stub("params of node:zlib")();
  }

  #packs(): boolean {
    return [DEFLATE, GZIP, DEFLATERAW, BROTLI_ENCODE].includes(this.#mode);
  }

  #take(input: Bytes, flush: number): [number, Bytes, boolean] {
    if (!this.#step && !input.length && !this.#packs()) {
      return [0, input, false];
    }
    if (!this.#step) {
      const format = this.#mode === UNZIP ? (input[0] === 0x1f ? "gzip" : "deflate") : FORMATS[this.#mode];
      const unpack = this.#packs() ? undefined : native.coder(format, false);
      const [level, windowBits] = this.#settings;
      this.#step = unpack ? (bytes) => unpack(bytes, false) : format ? native.packer(format, level) : native.brotli_packer(level, windowBits);
      this.#isGzip = format === "gzip";
    }
    // Each step copies its input, and only the last may flush.
    return input.length > STEP_BYTES ? this.#step(input.subarray(0, STEP_BYTES), 0) : this.#step(input, flush);
  }
}

const STEP_BYTES = 64 << 10;

export = {
  BrotliDecoder: Zlib,
  BrotliEncoder: Zlib,
  Zlib,
  ZstdCompress: stub("Zstandard"),
  ZstdDecompress: stub("Zstandard"),
  crc32: (data: string | ArrayBufferView, start: number) => native.crc32(typeof data === "string" ? engine.utf8(data) : engine.bytesOf(data), start),
};
