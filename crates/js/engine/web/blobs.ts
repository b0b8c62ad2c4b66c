// `Blob` and `File`.

import { ReadableStream } from "web-streams-polyfill";

import { native } from "./native.js";
import { bytesOf, INNER, isBinary, joined, textOf, utf8 } from "./values.js";

type Options = { type?: unknown; lastModified?: unknown } | null;

/** `next` gives chunks that are not empty and that the stream may keep, and then nothing. */
export function byteStream(next: () => Promise<Uint8Array | undefined>, cancel?: () => void): ReadableStream<Uint8Array> {
  return new ReadableStream({
    type: "bytes",
    async pull(to) {
      const chunk = await next();
      if (chunk) {
        to.enqueue(chunk as Uint8Array<ArrayBuffer>);
      } else {
        to.close();
        to.byobRequest?.respond(0);
      }
    },
    cancel,
  });
}

export function streamOf(content: string | Uint8Array): ReadableStream<Uint8Array> {
  const left = content.length ? [content] : [];
  return byteStream(async () => {
    const chunk = left.pop();
    return typeof chunk === "string" ? utf8(chunk) : chunk?.slice();
  });
}

export class Blob {
  [INNER]: Uint8Array;
  #type: string;

  constructor(parts: Iterable<unknown> = [], options?: Options) {
    if (typeof parts !== "object") {
      throw new TypeError("a blob is made from a list of parts");
    }
    this[INNER] = joined([...parts].map((part) => (part instanceof Blob ? part[INNER] : isBinary(part) ? bytesOf(part) : utf8(part))));
    const type = options?.type === undefined ? "" : `${options.type}`;
    this.#type = /^[ -~]*$/.test(type) ? type.toLowerCase() : "";
  }

  get size(): number {
    return this[INNER].length;
  }

  get type(): string {
    return this.#type;
  }

  slice(start?: number, end?: number, type?: string): Blob {
    return new Blob([this[INNER].subarray(start && Math.round(start), end && Math.round(end))], { type });
  }

  stream(): ReadableStream<Uint8Array> {
    return streamOf(this[INNER]);
  }

  async arrayBuffer(): Promise<ArrayBuffer> {
    return this[INNER].slice().buffer;
  }

  async bytes(): Promise<Uint8Array> {
    return this[INNER].slice();
  }

  async text(): Promise<string> {
    return native.decode(this[INNER]);
  }
}

export class File extends Blob {
  #name: string;
  #lastModified: number;

  constructor(parts: Iterable<unknown>, name: unknown, options?: Options) {
    super(parts, options);
    this.#name = textOf(name);
    this.#lastModified = Math.trunc(Number(options?.lastModified ?? Date.now())) || 0;
  }

  get name(): string {
    return this.#name;
  }

  get lastModified(): number {
    return this.#lastModified;
  }
}
