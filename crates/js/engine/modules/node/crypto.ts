// `node:crypto`, on the functions behind Web Crypto.

const { bytesOf, joined, native, stub } = engine;
const INNER: typeof engine.INNER = engine.INNER;
const { Transform } = require("stream");
const { validateFunction, validateInteger } = require("internal/validators");
const der: typeof import("./internal/der.js") = require("internal/der");
const { bytesFrom, fail, secretOf, toBuffer, ...keys }: typeof import("./internal/keys.js") = require("internal/keys");
const webcrypto = Reflect.get(globalThis, "crypto");

type Bytes = Uint8Array;

const HASHES: Record<string, string> = { md5: "MD5", sha1: "SHA-1", sha224: "SHA-224", sha256: "SHA-256", sha384: "SHA-384", sha512: "SHA-512" };
const [PKCS1, OAEP, PSS] = [1, 4, 6];
const INT32_MAX = 2 ** 31 - 1;

const hashOf = (name: string) => HASHES[name.toLowerCase().replace(/^rsa-|-/g, "")] ?? stub(`the hash ${name}`)();
const encoded = (bytes: Bytes, encoding = "buffer") => (toBuffer(bytes).constructor.isEncoding(encoding) ? toBuffer(bytes).toString(encoding) : toBuffer(bytes));

/** The form of a function that takes a callback. A wrong argument throws at once, as in Node. */
function withCallback(work: (...given: any[]) => unknown): Callback {
  return (...given) => {
    const done = given.pop();
    validateFunction(done, "callback");
    engine.setImmediate(done, null, work(...given));
  };
}

/** The form that takes a callback or gives its result. */
function eitherWay(work: (...given: any[]) => unknown): Callback {
  return (...given) => (typeof given.at(-1) === "function" ? withCallback(work) : work)(...given);
}

/** It holds all its data until the end. */
class Collector extends Transform {
  #parts: Bytes[] | undefined;

  constructor(parts: Bytes[] = [], options?: Options) {
    super(options);
    this.#parts = parts;
  }

  update(data: unknown, encoding?: string): this {
    this[INNER]().push(bytesFrom(data, encoding).slice());
    return this;
  }

  [INNER](isLast = false): Bytes[] {
    const parts = this.#parts ?? fail("ERR_CRYPTO_HASH_FINALIZED", "Digest already called");
    this.#parts = isLast ? undefined : parts;
    return parts;
  }

  _transform(chunk: Bytes, _: string, done: Callback): void {
    this.update(chunk);
    done();
  }
}

class Hash extends Collector {
  #digest: (data: Bytes) => Bytes;

  constructor(digest: (data: Bytes) => Bytes, parts?: Bytes[], options?: Options) {
    super(parts, options);
    this.#digest = digest;
  }

  copy(options?: Options): Hash {
    return new Hash(this.#digest, [...this[INNER]()], options);
  }

  digest(encoding?: string): unknown {
    return encoded(this.#digest(joined(this[INNER](true))), encoding);
  }

  _flush(done: Callback): void {
    done(null, this.copy().digest());
  }
}

function createHash(name: string, options?: Options): Hash {
  const hash = hashOf(name);
  return new Hash((data) => native.digest(hash, data), [], options);
}

function createHmac(name: string, key: unknown, options?: Options): Hash {
  const [hash, secret] = [hashOf(name), secretOf(key, options?.encoding)];
  return new Hash((data) => native.hmac(hash, secret, data), [], options);
}

/** The lengths that the salt of an RSA signature may have: none without PSS, and otherwise the likeliest first. */
function saltLengths(key: any, digestBytes: number, { padding = PKCS1, saltLength = -2 }: Options): (number | undefined)[] {
  if (padding !== PSS) {
    return padding === PKCS1 ? [undefined] : stub("this padding of RSA")();
  }
  const most = Math.ceil((key.asymmetricKeyDetails.modulusLength - 1) / 8) - digestBytes - 2;
  return saltLength === -2 ? [most, digestBytes, ...Array(most).keys()] : [saltLength === -1 ? digestBytes : saltLength];
}

function sign(name: string | null, data: unknown, given: any): Bytes {
  const [key, hash] = [keys.createPrivateKey(given), hashOf(name ?? "sha256")];
  const { curve, numbers } = key[INNER];
  const message = curve === "Ed25519" ? bytesFrom(data) : native.digest(hash, bytesFrom(data));
  if (!curve) {
    return toBuffer(native.rsa_sign(numbers, hash, saltLengths(key, message.length, given)[0], message));
  }
  const pair = native.curve_sign(curve, numbers[1], message);
  const halves = [pair.subarray(0, pair.length / 2), pair.subarray(pair.length / 2)];
  return toBuffer(curve === "Ed25519" || given.dsaEncoding === "ieee-p1363" ? pair : der.sequence(...halves.map(der.integer)));
}

function verify(name: string | null, data: unknown, given: any, signed: unknown): boolean {
  const [key, hash, signature] = [keys.createPublicKey(given), hashOf(name ?? "sha256"), bytesFrom(signed)];
  const { curve, numbers } = key[INNER];
  const message = curve === "Ed25519" ? bytesFrom(data) : native.digest(hash, bytesFrom(data));
  if (!curve) {
    return saltLengths(key, message.length, given).some((salt) => native.rsa_verify(numbers, hash, salt, message, signature));
  }
  const isPair = curve === "Ed25519" || given.dsaEncoding === "ieee-p1363";
  return native.curve_verify(curve, numbers[0], message, isPair ? signature : pairOf(signature, numbers[0].length >> 1));
}

/** Nothing, unless the signature is two numbers in strict DER. */
function pairOf(signature: Bytes, size: number): Bytes {
  try {
    const halves = der.members(signature).map((it) => der.trimmed(it.content));
    const isStrict = !native.compare_bytes(der.sequence(...halves.map(der.integer)), signature);
    return joined(isStrict ? halves.flatMap((it) => [new Uint8Array(size - it.length), it]) : []);
  } catch {
    return new Uint8Array();
  }
}

class Signer extends Collector {
  #hash: string;

  constructor(hash: string) {
    super();
    this.#hash = hashOf(hash);
  }

  sign(key: unknown, encoding?: string): unknown {
    return encoded(sign(this.#hash, joined(this[INNER](true)), key), encoding);
  }

  verify(key: unknown, signature: unknown, encoding?: string): boolean {
    return verify(this.#hash, joined(this[INNER](true)), key, bytesFrom(signature, encoding));
  }
}

function withOaep(encrypts: boolean): (key: any, data: unknown) => unknown {
  return (key, data) => {
    const { numbers } = (encrypts ? keys.createPublicKey : keys.createPrivateKey)(key)[INNER];
    const { padding = OAEP, oaepHash = "sha1", oaepLabel = "" } = key;
    return padding === OAEP ? toBuffer(native.rsa_oaep(encrypts, numbers, hashOf(oaepHash), bytesFrom(oaepLabel), bytesFrom(data))) : stub("this padding of RSA")();
  };
}

function pbkdf2Sync(password: unknown, salt: unknown, rounds: number, length: number, hash: string): unknown {
  validateInteger(rounds, "iterations", 1, INT32_MAX);
  validateInteger(length, "keylen", 0, INT32_MAX);
  return toBuffer(native.pbkdf2(hashOf(hash), bytesFrom(password), bytesFrom(salt), rounds, length));
}

function hkdfSync(hash: string, key: unknown, salt: unknown, info: unknown, length: number): ArrayBufferLike {
  validateInteger(length, "length", 0, INT32_MAX);
  return native.hkdf(hashOf(hash), secretOf(key), bytesFrom(salt), bytesFrom(info), length).buffer;
}

function scryptSync(password: unknown, salt: unknown, length: number, options: Options = {}): unknown {
  validateInteger(length, "keylen", 0, INT32_MAX);
  const [cost, blockSize, lanes] = [options.N || options.cost || 16384, options.r || options.blockSize || 8, options.p || options.parallelization || 1];
  if (cost < 2 || !Number.isInteger(Math.log2(cost)) || 128 * blockSize * (cost + lanes + 2) > (options.maxmem || 32 << 20)) {
    throw Object.assign(new RangeError("Invalid scrypt params"), { code: "ERR_CRYPTO_INVALID_SCRYPT_PARAMS" });
  }
  return toBuffer(length ? native.scrypt(bytesFrom(password), bytesFrom(salt), Math.log2(cost), blockSize, lanes, length) : new Uint8Array());
}

function randomBytes(size: number): any {
  require("internal/validators").validateNumber(size, "size", 0, INT32_MAX);
  return toBuffer(native.random_bytes(Math.trunc(size)));
}

/** The offset and the size count its items. */
function randomFillSync(target: any, offset = 0, size?: number): unknown {
  const [bytes, unit] = [bytesOf(target), target.BYTES_PER_ELEMENT ?? 1];
  bytes.set(randomBytes(size === undefined ? bytes.length - offset * unit : size * unit), offset * unit);
  return target;
}

function randomInt(...given: number[]): number {
  const [min, max] = given[1] === undefined ? [0, given[0]] : given;
  validateInteger(min, "min");
  validateInteger(max, "max", min + 1, min + 2 ** 48 - 1);
  for (;;) {
    const drawn = randomBytes(6).readUIntBE(0, 6);
    if (drawn < 2 ** 48 - (2 ** 48 % (max - min))) {
      return min + (drawn % (max - min));
    }
  }
}

function timingSafeEqual(one: unknown, other: unknown): boolean {
  const [left, right] = [bytesOf(one), bytesOf(other)];
  if (left.length !== right.length) {
    throw Object.assign(new RangeError("Input buffers must have the same byte length"), { code: "ERR_CRYPTO_TIMING_SAFE_EQUAL_LENGTH" });
  }
  return !left.reduce((difference, byte, at) => difference | (byte ^ right[at]), 0);
}

function generateKeyPair(...given: any[]): void {
  const done = given.pop();
  withCallback(keys.generateKeyPairSync)(...given, (error: unknown, pair: Options) => done(error, pair.publicKey, pair.privateKey));
}

Object.defineProperty(generateKeyPair, require("internal/util").customPromisifyArgs, { value: ["publicKey", "privateKey"] });

export = {
  ...keys,
  ...require("internal/ciphers"),
  Hash,
  createHash,
  createHmac,
  createSign: (hash: string) => new Signer(hash),
  createVerify: (hash: string) => new Signer(hash),
  generateKeyPair,
  getFips: () => 0,
  getHashes: () => Object.keys(HASHES),
  getRandomValues: (target: unknown) => webcrypto.getRandomValues(target),
  hash: (name: string, data: unknown, output?: any) => encoded(native.digest(hashOf(name), bytesFrom(data)), (typeof output === "string" ? output : output?.outputEncoding) ?? "hex"),
  hkdf: withCallback(hkdfSync),
  hkdfSync,
  pbkdf2: withCallback(pbkdf2Sync),
  pbkdf2Sync,
  privateDecrypt: withOaep(false),
  publicEncrypt: withOaep(true),
  randomBytes: eitherWay(randomBytes),
  randomFill: withCallback(randomFillSync),
  randomFillSync,
  randomInt: eitherWay(randomInt),
  randomUUID: () => webcrypto.randomUUID(),
  scrypt: withCallback(scryptSync),
  scryptSync,
  sign: eitherWay(sign),
  subtle: webcrypto.subtle,
  timingSafeEqual,
  verify: eitherWay(verify),
  webcrypto,
};
