// `KeyObject`. It holds the same numbers as a `CryptoKey` does.

const { CryptoKey, bytesOf, native, stub } = engine;
const INNER: typeof engine.INNER = engine.INNER;
const { Buffer } = require("buffer");
const der: typeof import("./der.js") = require("internal/der");

type Bytes = Uint8Array;
/** `curve` is absent for RSA and for a secret. */
type Material = { type: "secret" | "public" | "private"; curve?: string; numbers: Bytes[] };

const CURVES = [
  { name: "P-256", alias: "prime256v1", id: "06082a8648ce3d030107" },
  { name: "P-384", alias: "secp384r1", id: "06052b81040022" },
  { name: "P-521", alias: "secp521r1", id: "06052b81040023" },
  { name: "Ed25519", alias: "ed25519", id: "06032b6570" },
  { name: "X25519", alias: "x25519", id: "06032b656e" },
];
const RSA = der.sequence(Uint8Array.fromHex("06092a864886f70d0101010500"));
const EC = Uint8Array.fromHex("06072a8648ce3d0201");
const RSA_NUMBERS = ["n", "e", "d", "p", "q", "dp", "dq", "qi"];
const LABELS: Record<string, string> = { pkcs8: "PRIVATE KEY", spki: "PUBLIC KEY" };

function fail(code: string, message: string): never {
  throw Object.assign(new Error(message), { code });
}

function bytesFrom(data: unknown, encoding?: string): Bytes {
  if (typeof data !== "string" && !engine.isBinary(data)) {
    throw new (require("internal/errors").codes.ERR_INVALID_ARG_TYPE)("data", ["string", "Buffer", "TypedArray", "DataView"], data);
  }
  return typeof data !== "string" ? bytesOf(data) : encoding && encoding !== "buffer" ? bytesOf(Buffer.from(data, encoding)) : engine.utf8(data);
}

const toBuffer = (bytes: Bytes) => Buffer.from(bytes.buffer, bytes.byteOffset, bytes.length);

class KeyObject {
  #key: Material;

  constructor(key: Material) {
    this.#key = key;
  }

  static from(key: InstanceType<typeof CryptoKey>): KeyObject {
    const { type, algorithm, numbers } = key[INNER];
    return new KeyObject({ type, numbers, curve: algorithm.namedCurve ?? CURVES.find((it) => it.name === algorithm.name)?.name });
  }

  get [INNER](): Material {
    return this.#key;
  }

  get [Symbol.toStringTag](): string {
    return "KeyObject";
  }

  get type(): string {
    return this.#key.type;
  }

  get symmetricKeySize(): number | undefined {
    return this.type === "secret" ? this.#key.numbers[0].length : undefined;
  }

  get asymmetricKeyType(): string | undefined {
    const { curve } = this.#key;
    return this.type === "secret" ? undefined : !curve ? "rsa" : curve.startsWith("P-") ? "ec" : curve.toLowerCase();
  }

  get asymmetricKeyDetails(): object | undefined {
    const { curve, numbers } = this.#key;
    if (this.asymmetricKeyType === "rsa") {
      const modulus = der.trimmed(numbers[0]);
      return { modulusLength: modulus.length * 8 + 24 - Math.clz32(modulus[0]), publicExponent: BigInt(`0x${numbers[1].toHex()}`) };
    }
    return this.asymmetricKeyType === "ec" ? { namedCurve: CURVES.find((it) => it.name === curve)!.alias } : curve ? {} : undefined;
  }

  equals(other: KeyObject): boolean {
    return JSON.stringify(jwkOf(this.#key)) === JSON.stringify(jwkOf(other.#key));
  }

  export({ format, type, cipher }: Options = {}): unknown {
    const { curve, numbers } = this.#key;
    if (format === "jwk" || this.type === "secret") {
      return format === "jwk" ? jwkOf(this.#key) : Buffer.from(numbers[0]);
    }
    const isPrivate = this.type === "private";
    const isBare = type === "pkcs1" && !curve;
    if (cipher || !["pem", "der"].includes(format) || !(isBare || type === (isPrivate ? "pkcs8" : "spki"))) {
      stub(`the export of this key as ${cipher ?? type} in ${format}`)();
    }
    const wrapped = curve ? native.curve_export(curve, type, numbers.at(-1)!) : native.rsa_export(numbers);
    const bytes = isBare ? der.members(wrapped).at(-1)!.content.subarray(isPrivate ? 0 : 1) : wrapped;
    const label = LABELS[type] ?? `RSA ${this.type.toUpperCase()} KEY`;
    return format === "der" ? toBuffer(bytes) : `-----BEGIN ${label}-----\n${bytes.toBase64().replace(/.{1,64}/g, "$&\n")}-----END ${label}-----\n`;
  }
}

function jwkOf({ type, curve, numbers }: Material): object {
  const text = (bytes: Bytes) => bytes.toBase64({ alphabet: "base64url", omitPadding: true });
  if (!curve) {
    return type === "secret" ? { kty: "oct", k: text(numbers[0]) } : { kty: "RSA", ...Object.fromEntries(numbers.map((it, at) => [RSA_NUMBERS[at], text(it)])) };
  }
  const [point, scalar] = numbers;
  const [middle, d] = [(point.length + 1) / 2, scalar && { d: text(scalar) }];
  return curve.startsWith("P-") ? { kty: "EC", x: text(point.subarray(1, middle)), y: text(point.subarray(middle)), crv: curve, ...d } : { crv: curve, ...d, x: text(point), kty: "OKP" };
}

const privateOn = (curve: string, scalar: Bytes): Material => ({ type: "private", curve, numbers: [native.curve_public(curve, scalar), scalar] });

function ofJwk(jwk: Options): Material {
  const member = (name: string) => bytesFrom(jwk[name], "base64url").slice();
  if (jwk.kty === "RSA") {
    return { type: jwk.d ? "private" : "public", numbers: RSA_NUMBERS.slice(0, jwk.d ? 8 : 2).map(member) };
  }
  const point = jwk.kty === "EC" ? engine.joined([Uint8Array.of(4), member("x"), member("y")]) : member("x");
  return jwk.d ? privateOn(jwk.crv, member("d")) : { type: "public", curve: jwk.crv, numbers: [native.curve_import(jwk.crv, "raw", point)] };
}

/** `label` is that of PEM. */
function ofDer(label: string, bytes: Bytes): Material {
  const [parts, version] = [der.members(bytes), der.integer(Uint8Array.of(0))];
  switch (label) {
    case "RSA PRIVATE KEY":
      return ofDer(LABELS.pkcs8, der.sequence(version, RSA, der.wrap(4, bytes)));
    case "RSA PUBLIC KEY":
      return ofDer(LABELS.spki, der.sequence(RSA, der.wrap(3, Uint8Array.of(0), bytes)));
    case "EC PRIVATE KEY":
      return ofDer(LABELS.pkcs8, der.sequence(version, der.sequence(EC, parts[2].content), der.wrap(4, bytes)));
    case "CERTIFICATE":
      return ofDer(LABELS.spki, der.members(parts[0].whole).filter((it) => it.tag === 0x30)[4].whole);
    case "ENCRYPTED PRIVATE KEY":
      return stub("encrypted keys")();
  }
  const isPrivate = label === LABELS.pkcs8;
  const algorithm = parts[isPrivate ? 1 : 0].whole.toHex();
  const curve = CURVES.find((it) => algorithm.endsWith(it.id))?.name;
  if (!curve) {
    return algorithm === RSA.toHex() ? { type: isPrivate ? "private" : "public", numbers: native.rsa_import(isPrivate, bytes) } : stub("this kind of key")();
  }
  const number = native.curve_import(curve, isPrivate ? "pkcs8" : "spki", bytes);
  return isPrivate ? privateOn(curve, number) : { type: "public", curve, numbers: [number] };
}

function materialOf(given: any): Material {
  const { key, format = "pem", type, encoding } = given?.key === undefined ? ({ key: given } as Options) : given;
  if (key instanceof KeyObject || key instanceof CryptoKey) {
    return (key instanceof KeyObject ? key : KeyObject.from(key))[INNER];
  }
  if (format === "jwk") {
    return ofJwk(key);
  }
  const bytes = bytesFrom(key, encoding);
  if (format === "der") {
    return ofDer(LABELS[type] ?? (type === "sec1" ? "EC PRIVATE KEY" : `RSA ${der.members(bytes).length > 2 ? "PRIVATE" : "PUBLIC"} KEY`), bytes);
  }
  const [, label, text] = /-----BEGIN ([A-Z ]+ KEY|CERTIFICATE)-----([^-]*)-----END/.exec(engine.exactText(bytes)) ?? [];
  return label ? ofDer(label, Uint8Array.fromBase64(text)) : fail("ERR_OSSL_UNSUPPORTED", "the key is not in PEM");
}

function createPrivateKey(given: unknown): KeyObject {
  const key = materialOf(given);
  return key.type === "private" ? new KeyObject(key) : fail("ERR_OSSL_UNSUPPORTED", "this is no private key");
}

function createPublicKey(given: unknown): KeyObject {
  const { type, curve, numbers } = materialOf(given);
  return type === "secret" ? fail("ERR_CRYPTO_INVALID_KEY_OBJECT_TYPE", "a secret has no public key") : new KeyObject({ type: "public", curve, numbers: numbers.slice(0, curve ? 1 : 2) });
}

function createSecretKey(given: unknown, encoding?: string): KeyObject {
  const bytes = bytesFrom(given, encoding).slice();
  // Packages take for a secret whatever `createPublicKey` refuses. With a public key that only Node can read, anyone could sign.
  if (/-----BEGIN .*(PUBLIC KEY|CERTIFICATE)-----/.test(engine.exactText(bytes))) {
    createPublicKey(bytes);
  }
  return new KeyObject({ type: "secret", numbers: [bytes] });
}

/** The bytes of a secret, in any of its forms. */
function secretOf(key: unknown, encoding?: string): Bytes {
  if (!(key instanceof KeyObject || key instanceof CryptoKey)) {
    return bytesFrom(key, encoding).slice();
  }
  return key.type === "secret" ? materialOf(key).numbers[0] : fail("ERR_CRYPTO_INVALID_KEY_OBJECT_TYPE", `Invalid key object type ${key.type}, expected secret.`);
}

function generateKeyPairSync(type: string, options: Options = {}): object {
  const curve = CURVES.find((it) => [it.name, it.alias].includes(type === "ec" ? options.namedCurve : type))?.name;
  if (!curve && type !== "rsa") {
    stub(`keys of the type ${options.namedCurve ?? type}`)();
  }
  const exponent = Uint8Array.fromHex((options.publicExponent ?? 65537).toString(16).padStart(8, "0"));
  const privateKey = new KeyObject(curve ? privateOn(curve, native.curve_generate(curve)) : { type: "private", numbers: native.rsa_generate(options.modulusLength, exponent) });
  const encoded = (key: KeyObject, encoding?: Options) => (encoding ? key.export(encoding) : key);
  return { publicKey: encoded(createPublicKey(privateKey), options.publicKeyEncoding), privateKey: encoded(privateKey, options.privateKeyEncoding) };
}

export = { KeyObject, bytesFrom, createPrivateKey, createPublicKey, createSecretKey, fail, generateKeyPairSync, secretOf, toBuffer };
