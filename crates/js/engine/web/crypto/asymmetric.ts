// The algorithms with a pair of keys: RSA, and those on elliptic curves.

import { native } from "../native.js";
import { bytesOf, INNER, joined } from "../values.js";
import { type Algorithm, CryptoKey, DERIVING, fail, failingAs, hashOf, type Material, memberOf, type Parameters, required, SIGNING, toBase64Url } from "./key.js";

const RSA_NUMBERS = ["n", "e", "d", "p", "q", "dp", "dq", "qi"];

function rsaKey(parameters: Parameters, given: Uint8Array[]): Material {
  const numbers = given.map((number) => number.subarray(number.findIndex(Boolean)));
  const [n, e] = numbers;
  const [modulusLength, hash] = [n.length * 8 + 24 - Math.clz32(n[0]), { name: hashOf(required(parameters, "hash")) }];
  return { type: numbers.length > 2 ? "private" : "public", algorithm: { name: parameters.name, modulusLength, publicExponent: e.slice(), hash }, numbers };
}

/** `alg` gives a key's algorithm in a JWK, from the number in its hash's name. */
function rsa(usages: Algorithm["usages"], alg: (hash: string) => string): Algorithm {
  const der = (format: string) => format !== "raw" || fail("NotSupported", "an RSA key has no raw format");
  return {
    usages,
    generate(parameters) {
      const numbers = failingAs("Operation", native.rsa_generate, required(parameters, "modulusLength"), bytesOf(parameters.publicExponent));
      return [numbers, numbers.slice(0, 2)].map((it) => rsaKey(parameters, it));
    },
    import: (parameters, format, data) => der(format) && rsaKey(parameters, failingAs("Data", native.rsa_import, format === "pkcs8", data)),
    importJwk: (parameters, jwk) => rsaKey(parameters, RSA_NUMBERS.slice(0, jwk.d ? 8 : 2).map((it) => memberOf(jwk, it))),
    export: (key, format) => der(format) && failingAs("Operation", native.rsa_export, key.numbers),
    exportJwk: ({ algorithm, numbers }) => ({
      kty: "RSA",
      alg: alg(algorithm.hash.name.slice(4)),
      ...Object.fromEntries(numbers.map((number, at) => [RSA_NUMBERS[at], toBase64Url(number)])),
    }),
  };
}

function rsaSignatures(prefix: string, saltLength: (parameters: Parameters) => number | undefined): Algorithm {
  const given = (parameters: Parameters, { algorithm: { hash }, numbers }: Material, data: Uint8Array) =>
    [numbers, hash.name as string, saltLength(parameters), native.digest(hash.name, data)] as const;
  return {
    ...rsa(SIGNING, (hash) => prefix + hash),
    sign: (parameters, key, data) => failingAs("Operation", native.rsa_sign, ...given(parameters, key, data)),
    verify: (parameters, key, data, signature) => failingAs("Operation", native.rsa_verify, ...given(parameters, key, data), signature),
  };
}

/** Ed25519 and X25519 are named after their curve. */
function curveOf({ name, namedCurve }: Parameters): string {
  if (name.endsWith("25519")) {
    return name;
  }
  return ["P-256", "P-384", "P-521"].includes(namedCurve) ? namedCurve : fail("NotSupported", `${namedCurve} is not a supported curve`);
}

/** Its numbers are its point, and for a private key then its scalar. */
function curveKey(parameters: Parameters, isPrivate: boolean, bytes: Uint8Array): Material {
  const [name, namedCurve] = [parameters.name, curveOf(parameters)];
  const numbers = isPrivate ? [failingAs("Data", native.curve_public, namedCurve, bytes), bytes] : [bytes];
  return { type: isPrivate ? "private" : "public", algorithm: name === namedCurve ? { name } : { name, namedCurve }, numbers };
}

function onCurve(usages: Algorithm["usages"], kty: "EC" | "OKP"): Algorithm {
  const imported = (parameters: Parameters, format: string, data: Uint8Array) =>
    curveKey(parameters, format === "pkcs8", failingAs("Data", native.curve_import, curveOf(parameters), format, data));
  return {
    usages,
    generate(parameters) {
      const key = curveKey(parameters, true, native.curve_generate(curveOf(parameters)));
      return [key, curveKey(parameters, false, key.numbers[0])];
    },
    import: imported,
    importJwk(parameters, jwk) {
      const point = kty === "EC" ? joined([Uint8Array.of(4), memberOf(jwk, "x"), memberOf(jwk, "y")]) : memberOf(jwk, "x");
      const key = jwk.d ? curveKey(parameters, true, memberOf(jwk, "d")) : imported(parameters, "raw", point);
      return jwk.crv === curveOf(parameters) && key.numbers[0].toHex() === point.toHex() ? key : fail("Data", "the JWK is no key on this curve");
    },
    export: (key, format) => native.curve_export(curveOf(key.algorithm), format, key.numbers.at(-1)!),
    exportJwk({ algorithm, numbers: [point, scalar] }) {
      const middle = (point.length + 1) / 2;
      const numbers = { ...(kty === "EC" ? { x: point.subarray(1, middle), y: point.subarray(middle) } : { x: point }), ...(scalar && { d: scalar }) };
      const members = Object.entries(numbers).map(([name, number]) => [name, toBase64Url(number!)]);
      return { kty, crv: curveOf(algorithm), ...(algorithm.name === "Ed25519" && { alg: "Ed25519" }), ...Object.fromEntries(members) };
    },
  };
}

function curveSignatures(kty: "EC" | "OKP", message: (parameters: Parameters, data: Uint8Array) => Uint8Array): Algorithm {
  return {
    ...onCurve(SIGNING, kty),
    sign: (parameters, key, data) => failingAs("Operation", native.curve_sign, curveOf(key.algorithm), key.numbers[1], message(parameters, data)),
    verify: (parameters, key, data, signature) => native.curve_verify(curveOf(key.algorithm), key.numbers[0], message(parameters, data), signature),
  };
}

function agreement(kty: "EC" | "OKP"): Algorithm {
  return {
    ...onCurve({ private: DERIVING, public: [] }, kty),
    derive(parameters, key, bits) {
      const [other, curve] = [required(parameters, "public"), curveOf(key.algorithm)];
      if (!(other instanceof CryptoKey)) {
        throw new TypeError("public must be a CryptoKey");
      }
      if (other.type !== "public" || other[INNER].algorithm.name !== parameters.name || curveOf(other[INNER].algorithm) !== curve) {
        fail("InvalidAccess", "public must be a public key of the same algorithm and curve");
      }
      const whole = failingAs("Operation", native.curve_agree, curve, key.numbers[1], other[INNER].numbers[0]);
      const length = bits ?? whole.length * 8;
      const shared = length <= whole.length * 8 ? whole.slice(0, Math.ceil(length / 8)) : fail("Operation", "the shared secret is shorter");
      shared[length >> 3] &= 0xff00 >> length % 8;
      return shared;
    },
  };
}

export const ASYMMETRIC: Record<string, Algorithm> = {
  "RSASSA-PKCS1-v1_5": rsaSignatures("RS", () => undefined),
  "RSA-PSS": rsaSignatures("PS", (parameters) => required(parameters, "saltLength")),
  "RSA-OAEP": {
    ...rsa({ private: ["decrypt", "unwrapKey"], public: ["encrypt", "wrapKey"] }, (hash) => (hash === "1" ? "RSA-OAEP" : `RSA-OAEP-${hash}`)),
    crypt: (encrypts, { label = new Uint8Array() }, key, data) =>
      failingAs("Operation", native.rsa_oaep, encrypts, key.numbers, key.algorithm.hash.name, bytesOf(label), data),
  },
  ECDSA: curveSignatures("EC", (parameters, data) => native.digest(hashOf(required(parameters, "hash")), data)),
  Ed25519: curveSignatures("OKP", (_, data) => data),
  ECDH: agreement("EC"),
  X25519: agreement("OKP"),
};
