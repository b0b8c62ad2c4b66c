// What QuickJS has beyond TypeScript's library for the language.

declare class DOMException extends Error {
  constructor(message?: string, name?: string);
}

interface Uint8Array {
  toBase64(options?: { alphabet: "base64url"; omitPadding: boolean }): string;
  toHex(): string;
}

interface Uint8ArrayConstructor {
  fromHex(text: string): Uint8Array;
  fromBase64(text: string, options?: { alphabet: "base64url" }): Uint8Array;
}

declare function queueMicrotask(job: () => void): void;
