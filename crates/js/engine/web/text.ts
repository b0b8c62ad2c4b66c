// Text to bytes and back.

import { native } from "./native.js";
import { TransformStream, type TransformStreamDefaultController } from "./streams/index.js";
import { bytesOf, exactText, textOf, utf8 } from "./values.js";

type DecoderOptions = { fatal?: boolean; ignoreBOM?: boolean } | null;

export class TextEncoder {
  get encoding(): string {
    return "utf-8";
  }

  encode(text: unknown = ""): Uint8Array {
    return utf8(text);
  }

  encodeInto(text: string, into: Uint8Array): { read: number; written: number } {
    if (!(into instanceof Uint8Array)) {
      throw new TypeError("expected a Uint8Array");
    }
    const bytes = utf8(`${text}`.slice(0, into.length + 1));
    let written = Math.min(bytes.length, into.length);
    while ((bytes[written] & 0xc0) === 0x80) {
      written--;
    }
    const fitting = bytes.subarray(0, written);
    into.set(fitting);
    return { read: written === bytes.length ? `${text}`.length : exactText(fitting).length, written };
  }
}

export class TextDecoder {
  readonly encoding: string;
  readonly fatal: boolean;
  readonly ignoreBOM: boolean;
  #decode: (bytes: Uint8Array, isLast: boolean) => string;

  constructor(label: unknown = "utf-8", options?: DecoderOptions) {
    this.fatal = Boolean(options?.fatal);
    this.ignoreBOM = Boolean(options?.ignoreBOM);
    const decoder = native.decoder(textOf(label), this.fatal, this.ignoreBOM);
    if (!decoder) {
      throw new RangeError(`${label} is no encoding`);
    }
    this.encoding = decoder[0];
    this.#decode = decoder[1];
  }

  decode(bytes: unknown = new Uint8Array(), options?: { stream?: boolean }): string {
    return this.#decode(bytesOf(bytes), !options?.stream);
  }
}

function pass<T extends { length: number }>(to: TransformStreamDefaultController<T>, chunk: T): void {
  if (chunk.length) {
    to.enqueue(chunk);
  }
}

export class TextEncoderStream extends TransformStream<unknown, Uint8Array> {
  readonly encoding = "utf-8";

  constructor() {
    let firstHalf = "";
    super({
      transform(chunk, to) {
        const text = `${firstHalf}${chunk}`;
        firstHalf = /[\ud800-\udbff]/.test(text.slice(-1)) ? text.slice(-1) : "";
        pass(to, utf8(text.slice(0, text.length - firstHalf.length)));
      },
      flush: (to) => pass(to, utf8(firstHalf)),
    });
  }
}

export class TextDecoderStream extends TransformStream<unknown, string> {
  constructor(label?: unknown, options?: DecoderOptions) {
    const decoder = new TextDecoder(label, options);
    super({
      transform: (chunk, to) => pass(to, decoder.decode(chunk ?? null, { stream: true })),
      flush: (to) => pass(to, decoder.decode()),
    });
    Object.assign(this, decoder);
  }
}
