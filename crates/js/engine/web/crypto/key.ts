// `CryptoKey`, and what an algorithm must provide.

import { INNER } from "../values.js";

export type KeyType = "secret" | "private" | "public";
/** An algorithm's name and parameters, as a service gives them. */
export type Parameters = { name: string; [more: string]: any };
export type Jwk = Record<string, any>;

/** A key without its permissions. What `numbers` holds is up to its algorithm. */
export interface Material {
  type: KeyType;
  algorithm: Parameters;
  numbers: Uint8Array[];
}

export interface Algorithm {
  usages: Partial<Record<KeyType, string[]>>;
  /** The format is `raw`, `spki` or `pkcs8`. */
  import(parameters: Parameters, format: string, data: Uint8Array): Material;
  importJwk?(parameters: Parameters, jwk: Jwk): Material;
  export?(key: Material, format: string): Uint8Array;
  exportJwk?(key: Material): Jwk;
  /** A secret key, or a private and a public one. */
  generate?(parameters: Parameters): Material[];
  /** The length of a key that is derived for it. */
  bits?(parameters: Parameters): number;
  sign?(parameters: Parameters, key: Material, data: Uint8Array): Uint8Array;
  verify?(parameters: Parameters, key: Material, data: Uint8Array, signature: Uint8Array): boolean;
  crypt?(encrypts: boolean, parameters: Parameters, key: Material, data: Uint8Array): Uint8Array;
  derive?(parameters: Parameters, key: Material, bits: number | null): Uint8Array;
}

export class CryptoKey {
  #material: Material;
  #extractable: boolean;
  #usages: string[];
  /** A service gets copies, so that it cannot change what the key may do. */
  #shown: { algorithm?: Parameters; usages?: string[] } = {};

  constructor(token: symbol, material: Material, extractable: boolean, usages: string[]) {
    if (token !== INNER) {
      throw new TypeError("keys come from crypto.subtle");
    }
    this.#material = material;
    this.#extractable = extractable;
    this.#usages = usages;
  }

  get [INNER](): Material {
    return this.#material;
  }

  get type(): KeyType {
    return this.#material.type;
  }

  get algorithm(): Parameters {
    const { hash, publicExponent } = this.#material.algorithm;
    const inner = { ...(publicExponent && { publicExponent: publicExponent.slice() }), ...(hash && { hash: { ...hash } }) };
    return (this.#shown.algorithm ??= { ...this.#material.algorithm, ...inner });
  }

  get extractable(): boolean {
    return this.#extractable;
  }

  get usages(): string[] {
    return (this.#shown.usages ??= [...this.#usages]);
  }

  /** The usages that count. */
  static [INNER](key: CryptoKey): string[] {
    return [...key.#usages];
  }
}

export function fail(name: "Data" | "InvalidAccess" | "NotSupported" | "Operation" | "Syntax", message: string): never {
  throw new DOMException(message, `${name}Error`);
}

/** Calls a native function, and gives its failure the name that the standard asks for. */
export function failingAs<Given extends unknown[], T>(name: "Data" | "Operation", work: (...given: Given) => T, ...given: Given): T {
  try {
    return work(...given);
  } catch (error) {
    return fail(name, (error as Error).message);
  }
}

export function required(parameters: Parameters, member: string): any {
  if (parameters[member] === undefined) {
    throw new TypeError(`${parameters.name} needs ${member}`);
  }
  return parameters[member];
}

/** An algorithm is its name, or an object with one. */
export function nameOf(given: any): string {
  if (Object(given) !== given) {
    return `${given}`;
  }
  const { name } = given;
  if (name === undefined) {
    throw new TypeError("an algorithm needs a name");
  }
  return `${name}`;
}

export function hashOf(given: unknown): string {
  const name = nameOf(given).toUpperCase();
  return ["SHA-1", "SHA-256", "SHA-384", "SHA-512"].includes(name) ? name : fail("NotSupported", `${name} is not a supported hash`);
}

export function toBase64Url(bytes: Uint8Array): string {
  return bytes.toBase64({ alphabet: "base64url", omitPadding: true });
}

export function memberOf(jwk: Jwk, member: string): Uint8Array {
  const text = typeof jwk[member] === "string" ? jwk[member] : fail("Data", `the JWK lacks ${member}`);
  return failingAs("Data", Uint8Array.fromBase64, text.replaceAll("-", "+").replaceAll("_", "/"));
}

export const SIGNING = { private: ["sign"], public: ["verify"] };
export const DERIVING = ["deriveKey", "deriveBits"];
