// AES for `node:crypto`, on the engine's ciphers, which take a whole message.

const { joined, native, stub } = engine;
const { Transform } = require("stream");
const { StringDecoder } = require("string_decoder");
const { bytesFrom, fail, secretOf, toBuffer }: typeof import("./keys.js") = require("internal/keys");

type Bytes = Uint8Array;

const BLOCK = 16;
const NONE = new Uint8Array();
const ZEROS = new Uint8Array(BLOCK);

class Cipher extends Transform {
  #encrypts: boolean;
  #mode: string;
  #key: Bytes;
  /** For CBC, the last block of the cipher text. */
  #iv: Bytes;
  /** For CBC, what does not fill a block yet. */
  #held: Bytes = NONE;
  /** For GCM, all input, for the tag. */
  #given: Bytes[] = [];
  #length = 0;
  #firstCounter: Bytes | undefined;
  #additional: Bytes = NONE;
  #tag: Bytes | undefined;
  #decoder: any;
  #hasEnded = false;

  constructor(encrypts: boolean, name: string, key: unknown, iv: unknown, options: Options = {}) {
    super(options);
    const [, bits, mode] = /^aes-?(128|192|256)(?:-(cbc|ctr|gcm))?$/.exec(name.toLowerCase()) ?? stub(`the cipher ${name}`)();
    [this.#encrypts, this.#mode, this.#key, this.#iv] = [encrypts, mode ?? "cbc", secretOf(key), bytesFrom(iv).slice()];
    if (this.#key.length * 8 !== Number(bits)) {
      fail("ERR_CRYPTO_INVALID_KEYLEN", "Invalid key length");
    }
    if (mode !== "gcm" && this.#iv.length !== BLOCK) {
      fail("ERR_CRYPTO_INVALID_IV", "Invalid initialization vector");
    }
    if ((options.authTagLength ?? BLOCK) !== BLOCK) {
      stub("short tags for AES-GCM")();
    }
  }

  update(data: unknown, inputEncoding?: string, encoding?: string): unknown {
    this.#requireOpen();
    const given = bytesFrom(data, inputEncoding);
    if (this.#mode !== "cbc") {
      return this.#output(this.#counted(given), encoding);
    }
    const all = (this.#held = joined([this.#held, given]));
    // A last block has padding, which only `final` takes off.
    const length = Math.max(0, this.#encrypts ? all.length : all.length - 1) & -BLOCK;
    if (!length) {
      return this.#output(NONE, encoding);
    }
    const [blocks, key] = [all.subarray(0, length), this.#key];
    const made = this.#encrypts
      ? native.aes_cbc(true, key, this.#iv, blocks).slice(0, length)
      : native.aes_cbc(false, key, this.#iv, joined([blocks, native.aes_cbc(true, key, blocks.subarray(-BLOCK), NONE)]));
    [this.#iv, this.#held] = [(this.#encrypts ? made : blocks).slice(-BLOCK), all.subarray(length)];
    return this.#output(made, encoding);
  }

  final(encoding?: string): unknown {
    this.#requireOpen();
    this.#hasEnded = true;
    if (this.#mode === "gcm" && this.#encrypts) {
      this.#tag = native.aes_gcm(true, this.#key, this.#iv, this.#additional, joined(this.#given)).slice(-BLOCK);
    } else if (this.#mode === "gcm") {
      try {
        native.aes_gcm(false, this.#key, this.#iv, this.#additional, joined([...this.#given, this.#tag!]));
      } catch {
        throw new Error("Unsupported state or unable to authenticate data");
      }
    }
    try {
      return this.#output(this.#mode === "cbc" ? native.aes_cbc(this.#encrypts, this.#key, this.#iv, this.#held) : NONE, encoding);
    } catch {
      return fail("ERR_OSSL_BAD_DECRYPT", "bad decrypt");
    }
  }

  setAAD(data: unknown, options?: Options): this {
    this.#additional = joined([this.#additional, bytesFrom(data, options?.encoding)]);
    return this;
  }

  getAuthTag(): unknown {
    return this.#encrypts && this.#tag ? toBuffer(this.#tag) : fail("ERR_CRYPTO_INVALID_STATE", "Invalid state for operation getAuthTag");
  }

  setAuthTag(tag: unknown, encoding?: string): this {
    const bytes = bytesFrom(tag, encoding).slice();
    this.#tag = bytes.length === BLOCK ? bytes : fail("ERR_CRYPTO_INVALID_AUTH_TAG", `Invalid authentication tag length: ${bytes.length}`);
    return this;
  }

  setAutoPadding(pads = true): this {
    return pads || this.#mode !== "cbc" ? this : stub("AES-CBC without padding")();
  }

  _transform(chunk: Bytes, _: string, done: Callback): void {
    done(null, this.update(chunk));
  }

  _flush(done: Callback): void {
    try {
      this.push(this.final());
    } catch (error) {
      return done(error);
    }
    done();
  }

  /** CTR and GCM both decrypt as they encrypt, with a counter for each block. */
  #counted(given: Bytes): Bytes {
    const [key, skipped, bits] = [this.#key, this.#length % BLOCK, this.#mode === "gcm" ? 32 : 128];
    // GCM makes its first counter of the IV. A block of zeros becomes that counter, encrypted.
    const decrypted = (block: Bytes) => native.aes_cbc(false, key, ZEROS, joined([block, native.aes_cbc(true, key, block, NONE)]));
    const first = (this.#firstCounter ??= this.#mode === "gcm" ? decrypted(native.aes_gcm(true, key, this.#iv, NONE, ZEROS).subarray(0, BLOCK)) : this.#iv);
    const [start, modulus] = [BigInt(`0x${first.toHex()}`), 1n << BigInt(bits)];
    const counter = start - (start % modulus) + ((start + BigInt(Math.floor(this.#length / BLOCK))) % modulus);
    this.#length += given.length;
    if (this.#mode === "gcm") {
      this.#given.push(new Uint8Array(given));
    }
    const made = native.aes_ctr(key, Uint8Array.fromHex(counter.toString(16).padStart(2 * BLOCK, "0")), bits, skipped ? joined([ZEROS.subarray(0, skipped), given]) : given);
    return skipped ? made.slice(skipped) : made;
  }

  #requireOpen(): void {
    if (this.#hasEnded) {
      fail("ERR_CRYPTO_INVALID_STATE", "Invalid state");
    }
  }

  #output(bytes: Bytes, encoding?: string): unknown {
    return !encoding || encoding === "buffer" ? toBuffer(bytes) : (this.#decoder ??= new StringDecoder(encoding))[this.#hasEnded ? "end" : "write"](bytes);
  }
}

const making = (encrypts: boolean) => (name: string, key: unknown, iv: unknown, options?: Options) => new Cipher(encrypts, name, key, iv, options);

export = {
  createCipheriv: making(true),
  createDecipheriv: making(false),
  getCiphers: () => [128, 192, 256].flatMap((bits) => ["cbc", "ctr", "gcm"].map((mode) => `aes-${bits}-${mode}`)),
};
