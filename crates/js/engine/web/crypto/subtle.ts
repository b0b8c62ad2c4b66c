// `crypto`. It checks that a key may do what is asked, and leaves the work to the key's algorithm.

import { native } from "../native.js";
import { bytesOf, INNER, integerOf, oneOf, utf8 } from "../values.js";
import { ASYMMETRIC } from "./asymmetric.js";
import { type Algorithm, CryptoKey, fail, hashOf, type Jwk, type Material, nameOf, type Parameters } from "./key.js";
import { SYMMETRIC } from "./symmetric.js";

const RANDOM_BYTES_MAX = 65536;
const ALGORITHMS = { ...SYMMETRIC, ...ASYMMETRIC };
const NAMES = new Map(Object.keys(ALGORITHMS).map((name) => [name.toUpperCase(), name]));
const FORMATS = ["raw", "spki", "pkcs8", "jwk"] as const;
const NUMBERS = ["iterations", "length", "modulusLength", "saltLength", "tagLength"];
const MEMBERS = [...NUMBERS, "additionalData", "counter", "hash", "info", "iv", "label", "namedCurve", "public", "publicExponent", "salt"];
const EXPORTED = { raw: ["secret", "public"], spki: ["public"], pkcs8: ["private"] };

type Named = string | Parameters;

function parametersOf(given: Named): Parameters {
  const asked = nameOf(given);
  const name = NAMES.get(asked.toUpperCase()) ?? fail("NotSupported", `${asked} is not a supported algorithm`);
  const parameters: Parameters = { name };
  for (const member of typeof given === "object" ? MEMBERS : []) {
    const value = Reflect.get(given as Parameters, member);
    if (value !== undefined) {
      parameters[member] = NUMBERS.includes(member) ? integerOf(value, member) : value;
    }
  }
  if (parameters.hash !== undefined && /^(HMAC|RSA)/.test(name)) {
    parameters.hash = hashOf(parameters.hash);
  }
  return parameters;
}

function operation<Name extends keyof Algorithm>({ name }: Parameters, wanted: Name): NonNullable<Algorithm[Name]> {
  return ALGORITHMS[name][wanted] ?? fail("NotSupported", `${name} cannot do that`);
}

function materialFor(usage: string, parameters: Parameters, key: unknown): Material {
  if (!(key instanceof CryptoKey)) {
    throw new TypeError("expected a CryptoKey");
  }
  const isAllowed = key[INNER].algorithm.name === parameters.name && CryptoKey[INNER](key).includes(usage);
  return isAllowed ? key[INNER] : fail("InvalidAccess", `the key is not one to ${usage} with ${parameters.name}`);
}

/** Gives each key those of the usages that are for its type. */
function keysOf(materials: Material[], extractable: boolean, given: Iterable<string>): CryptoKey[] {
  const usages = [...given];
  const keys = materials.map((material) => {
    const own = ALGORITHMS[material.algorithm.name].usages[material.type]!.filter((it) => usages.includes(it));
    if (!own.length && material.type !== "public") {
      fail("Syntax", `the ${material.type} key would have no usage`);
    }
    return new CryptoKey(INNER, material, Boolean(extractable) || material !== materials[0], own);
  });
  const stray = usages.find((usage) => !keys.some((key) => CryptoKey[INNER](key).includes(usage)));
  return stray === undefined ? keys : fail("Syntax", `the key cannot ${stray}`);
}

function importJwk(parameters: Parameters, jwk: Jwk, extractable: boolean, usages: string[]): Material {
  const material = operation(parameters, "importJwk")(parameters, jwk);
  const { kty, alg = jwk.alg } = operation(parameters, "exportJwk")(material);
  const use = ALGORITHMS[parameters.name].sign ? "sig" : "enc";
  const agrees =
    jwk.kty === kty &&
    [undefined, alg, ...(alg === "Ed25519" ? ["EdDSA"] : [])].includes(jwk.alg) &&
    !(extractable && jwk.ext === false) &&
    usages.every((usage) => (jwk.use ?? use) === use && (jwk.key_ops?.includes(usage) ?? true));
  return agrees ? material : fail("Data", "the JWK's kty, alg, use, key_ops or ext does not allow this");
}

function importKey(asked: string, data: unknown, algorithm: Named, extractable: boolean, usages: Iterable<string>): CryptoKey {
  const [format, parameters] = [oneOf(asked, FORMATS), parametersOf(algorithm)];
  if (extractable && !ALGORITHMS[parameters.name].export) {
    fail("Syntax", `a key for ${parameters.name} cannot be extractable`);
  }
  const material =
    format === "jwk" ? importJwk(parameters, data as Jwk, extractable, [...usages]) : operation(parameters, "import")(parameters, format, bytesOf(data));
  return keysOf([material], extractable, usages)[0];
}

function exportKey(asked: string, key: CryptoKey): Uint8Array | Jwk {
  const format = oneOf(asked, FORMATS);
  if (!key[INNER].type || !key.extractable) {
    fail("InvalidAccess", "the key is not extractable");
  }
  if (format === "jwk") {
    return { key_ops: CryptoKey[INNER](key), ext: true, ...operation(key[INNER].algorithm, "exportJwk")(key[INNER]) };
  }
  if (!EXPORTED[format].includes(key.type)) {
    fail("InvalidAccess", `a ${key.type} key has no format ${format}`);
  }
  return operation(key[INNER].algorithm, "export")(key[INNER], format);
}

function crypt(usage: string, algorithm: Named, key: CryptoKey, data: unknown): Uint8Array {
  const parameters = parametersOf(algorithm);
  return operation(parameters, "crypt")(usage === "encrypt" || usage === "wrapKey", parameters, materialFor(usage, parameters, key), bytesOf(data));
}

function derive(usage: string, algorithm: Named, key: CryptoKey, bits: number | null): Uint8Array {
  const parameters = parametersOf(algorithm);
  return operation(parameters, "derive")(parameters, materialFor(usage, parameters, key), bits);
}

export class SubtleCrypto {
  async digest(algorithm: Named, data: unknown): Promise<ArrayBufferLike> {
    return native.digest(hashOf(algorithm), bytesOf(data)).buffer;
  }

  async sign(algorithm: Named, key: CryptoKey, data: unknown): Promise<ArrayBufferLike> {
    const parameters = parametersOf(algorithm);
    return operation(parameters, "sign")(parameters, materialFor("sign", parameters, key), bytesOf(data)).buffer;
  }

  async verify(algorithm: Named, key: CryptoKey, signature: unknown, data: unknown): Promise<boolean> {
    const parameters = parametersOf(algorithm);
    return operation(parameters, "verify")(parameters, materialFor("verify", parameters, key), bytesOf(data), bytesOf(signature));
  }

  async encrypt(algorithm: Named, key: CryptoKey, data: unknown): Promise<ArrayBufferLike> {
    return crypt("encrypt", algorithm, key, data).buffer;
  }

  async decrypt(algorithm: Named, key: CryptoKey, data: unknown): Promise<ArrayBufferLike> {
    return crypt("decrypt", algorithm, key, data).buffer;
  }

  async deriveBits(algorithm: Named, key: CryptoKey, bits: number | null = null): Promise<ArrayBufferLike> {
    return derive("deriveBits", algorithm, key, bits === null ? bits : integerOf(bits, "the length")).buffer;
  }

  async deriveKey(algorithm: Named, key: CryptoKey, purpose: Named, extractable: boolean, usages: string[]): Promise<CryptoKey> {
    const parameters = parametersOf(purpose);
    const bytes = derive("deriveKey", algorithm, key, ALGORITHMS[parameters.name].bits?.(parameters) ?? null);
    return importKey("raw", bytes, parameters, extractable, usages);
  }

  async generateKey(algorithm: Named, extractable: boolean, usages: string[]): Promise<CryptoKey | Record<string, CryptoKey>> {
    const parameters = parametersOf(algorithm);
    const [generate, wanted] = [operation(parameters, "generate"), [...usages]];
    // A key can take seconds to make.
    const stray = wanted.find((usage) => !Object.values(ALGORITHMS[parameters.name].usages).flat().includes(usage));
    const [key, publicKey] = stray === undefined ? keysOf(generate(parameters), extractable, wanted) : fail("Syntax", `the key cannot ${stray}`);
    return publicKey ? { publicKey, privateKey: key } : key;
  }

  async importKey(format: string, data: unknown, algorithm: Named, extractable: boolean, usages: string[]): Promise<CryptoKey> {
    return importKey(format, data, algorithm, extractable, usages);
  }

  async exportKey(format: string, key: CryptoKey): Promise<ArrayBufferLike | Jwk> {
    const exported = exportKey(format, key);
    return exported instanceof Uint8Array ? exported.buffer : exported;
  }

  async wrapKey(format: string, key: CryptoKey, wrapper: CryptoKey, algorithm: Named): Promise<ArrayBufferLike> {
    const exported = exportKey(format, key);
    if (exported instanceof Uint8Array) {
      return crypt("wrapKey", algorithm, wrapper, exported).buffer;
    }
    // AES-KW takes only whole blocks of 8 bytes.
    const json = JSON.stringify(exported);
    return crypt("wrapKey", algorithm, wrapper, utf8(wrapper.algorithm.name === "AES-KW" ? json.padEnd((json.length + 7) & ~7) : json)).buffer;
  }

  async unwrapKey(format: string, wrapped: unknown, wrapper: CryptoKey, algorithm: Named, purpose: Named, extractable: boolean, usages: string[]): Promise<CryptoKey> {
    const bytes = crypt("unwrapKey", algorithm, wrapper, wrapped);
    return importKey(format, format === "jwk" ? JSON.parse(native.decode(bytes)) : bytes, purpose, extractable, usages);
  }
}

export class Crypto {
  #subtle = new SubtleCrypto();

  get subtle(): SubtleCrypto {
    return this.#subtle;
  }

  getRandomValues<T extends ArrayBufferView>(array: T): T {
    if (!ArrayBuffer.isView(array) || !/int/i.test(`${Reflect.get(array, Symbol.toStringTag)}`)) {
      throw new DOMException("expected an array of integers", "TypeMismatchError");
    }
    if (array.byteLength > RANDOM_BYTES_MAX) {
      throw new DOMException(`it fills at most ${RANDOM_BYTES_MAX} bytes`, "QuotaExceededError");
    }
    bytesOf(array).set(native.random_bytes(array.byteLength));
    return array;
  }

  randomUUID(): string {
    const bytes = native.random_bytes(16);
    bytes[6] = (bytes[6] & 0x0f) | 0x40;
    bytes[8] = (bytes[8] & 0x3f) | 0x80;
    return bytes.toHex().replace(/(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-");
  }
}
