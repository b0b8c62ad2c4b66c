// AES for `node:crypto`. The engine's ciphers take a whole message, so these work on what they have been given so far.

const { joined, native, stub } = engine;
const { Transform } = require("stream");
const { StringDecoder } = require("string_decoder");
const { bytesFrom, fail, secretOf, toBuffer }: typeof import("./keys.js") = require("internal/keys");

type Bytes = Uint8Array;

const BLOCK = 16;
const NONE = new Uint8Array();

class Cipher extends Transform {
  #encrypts: boolean;
  #mode: string;
  #key: Bytes;
  /** For CBC, the last block of the cipher text. */
  #iv: Bytes;
  /** For CBC, what does not fill a block yet. For the others, all so far. */
  #held: Bytes = NONE;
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
    const all = (this.#held = joined([this.#held, given]));
    if (this.#mode !== "cbc") {
      return this.#output(this.#crypted().subarray(all.length - given.length, all.length), encoding);
    }
    // A last block has padding, which only `final` takes off.
    const length = Math.max(0, this.#encrypts ? all.length : all.length - 1) & -BLOCK;
    if (!length) {
      return this.#output(NONE, encoding);
    }
    const [blocks, key] = [all.subarray(0, length), this.#key];
    const made = this.#encrypts
      ? native.aes_cbc(true, key, this.#iv, blocks).subarray(0, length)
      : native.aes_cbc(false, key, this.#iv, joined([blocks, native.aes_cbc(true, key, blocks.subarray(-BLOCK), NONE)]));
    [this.#iv, this.#held] = [(this.#encrypts ? made : blocks).slice(-BLOCK), all.subarray(length)];
    return this.#output(made, encoding);
  }

  final(encoding?: string): unknown {
    this.#requireOpen();
    this.#hasEnded = true;
    if (this.#mode === "gcm" && this.#encrypts) {
      this.#tag = this.#crypted().slice(-BLOCK);
    } else if (this.#mode === "gcm") {
      try {
        native.aes_gcm(false, this.#key, this.#iv, this.#additional, joined([this.#held, this.#tag!]));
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

  /** Both modes decrypt as they encrypt. */
  #crypted(): Bytes {
    return this.#mode === "ctr" ? native.aes_ctr(this.#key, this.#iv, 128, this.#held) : native.aes_gcm(true, this.#key, this.#iv, this.#additional, this.#held);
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
