// The algorithms with a secret key: HMAC, AES, HKDF and PBKDF2.

import { native } from "../native.js";
import { bytesOf } from "../values.js";
import { type Algorithm, DERIVING, fail, failingAs, hashOf, type Material, memberOf, type Parameters, required, toBase64Url } from "./key.js";

const HMAC_BITS_MAX = 8 * 65536;

/** `describe` gives a key's `algorithm` from its length. */
function secret(usages: string[], describe: (parameters: Parameters, bits: number) => Parameters): Algorithm {
  return {
    usages: { secret: usages },
    import(parameters, format, data): Material {
      if (format !== "raw") {
        fail("NotSupported", `a key for ${parameters.name} has no format ${format}`);
      }
      return { type: "secret", algorithm: describe(parameters, data.length * 8), numbers: [data.slice()] };
    },
  };
}

/** Lets its keys be made and exported. `alg` gives a key's algorithm in a JWK. */
function portable(keys: Algorithm, bits: (parameters: Parameters) => number, alg: (algorithm: Parameters) => string): Algorithm {
  return {
    ...keys,
    bits,
    generate: (parameters) => [keys.import(parameters, "raw", native.random_bytes(bits(parameters) / 8))],
    importJwk: (parameters, jwk) => keys.import(parameters, "raw", memberOf(jwk, "k")),
    export: (key) => key.numbers[0].slice(),
    exportJwk: (key) => ({ kty: "oct", k: toBase64Url(key.numbers[0]), alg: alg(key.algorithm) }),
  };
}

function wholeBytes(bits: number | null): number {
  return bits !== null && bits >= 0 && bits % 8 === 0 ? bits / 8 : fail("Operation", "the length must be a multiple of 8 bits");
}

const hmacKeys = secret(["sign", "verify"], (parameters, length) => {
  const hash = { name: hashOf(required(parameters, "hash")) };
  return length && length === (parameters.length ?? length) ? { name: "HMAC", hash, length } : fail("Data", "the key has the wrong length");
});

function hmacBits(parameters: Parameters): number {
  const bits = parameters.length ?? (["SHA-1", "SHA-256"].includes(hashOf(required(parameters, "hash"))) ? 512 : 1024);
  return bits && bits <= HMAC_BITS_MAX ? 8 * wholeBytes(bits) : fail("Operation", `an HMAC key has 8 to ${HMAC_BITS_MAX} bits`);
}

function aesBits(bits: number, failure: "Data" | "Operation"): number {
  return [128, 192, 256].includes(bits) ? bits : fail(failure, "an AES key has 128, 192 or 256 bits");
}

function aes(usages: string[], crypt: Algorithm["crypt"]): Algorithm {
  const keys = secret([...usages, "wrapKey", "unwrapKey"], ({ name }, bits) => ({ name, length: aesBits(bits, "Data") }));
  const bits = (parameters: Parameters) => aesBits(required(parameters, "length"), "Operation");
  return { ...portable(keys, bits, ({ name, length }) => `A${length}${name.slice(4)}`), crypt };
}

function stretching(derive: Algorithm["derive"]): Algorithm {
  return { ...secret(DERIVING, ({ name }) => ({ name })), derive };
}

const CRYPTING = ["encrypt", "decrypt"];

export const SYMMETRIC: Record<string, Algorithm> = {
  HMAC: {
    ...portable(hmacKeys, hmacBits, ({ hash }) => `HS${hash.name.slice(4)}`),
    sign: (_, key, data) => native.hmac(key.algorithm.hash.name, key.numbers[0], data),
    verify: (_, key, data, signature) => native.hmac_verify(key.algorithm.hash.name, key.numbers[0], data, signature),
  },
  "AES-GCM": aes(CRYPTING, (encrypts, { iv, additionalData = new Uint8Array(), tagLength = 128 }, key, data) =>
    tagLength === 128
      ? failingAs("Operation", native.aes_gcm, encrypts, key.numbers[0], bytesOf(iv), bytesOf(additionalData), data)
      : fail("NotSupported", "AES-GCM takes only a tagLength of 128 here"),
  ),
  "AES-CBC": aes(CRYPTING, (encrypts, { iv }, key, data) => failingAs("Operation", native.aes_cbc, encrypts, key.numbers[0], bytesOf(iv), data)),
  "AES-CTR": aes(CRYPTING, (_, parameters, key, data) =>
    failingAs("Operation", native.aes_ctr, key.numbers[0], bytesOf(parameters.counter), required(parameters, "length"), data),
  ),
  "AES-KW": aes([], (encrypts, _, key, data) => failingAs("Operation", native.aes_kw, encrypts, key.numbers[0], data)),
  HKDF: stretching(({ hash, salt, info }, key, bits) =>
    failingAs("Operation", native.hkdf, hashOf(hash), key.numbers[0], bytesOf(salt), bytesOf(info), wholeBytes(bits)),
  ),
  PBKDF2: stretching((parameters, key, bits) =>
    failingAs("Operation", native.pbkdf2, hashOf(parameters.hash), key.numbers[0], bytesOf(parameters.salt), required(parameters, "iterations"), wholeBytes(bits)),
  ),
};
