// `Blob` and `File`.

import { native } from "./native.js";
import { ReadableStream } from "./streams/index.js";
import { bytesOf, dictionaryOf, INNER, isBinary, joined, oneOf, textOf, utf8 } from "./values.js";

/** `next` gives chunks that are not empty and that the stream may keep, and then nothing. */
export function byteStream(next: () => Promise<Uint8Array | undefined>, cancel?: (reason: unknown) => void): ReadableStream<Uint8Array> {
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

/** A half goes to the even neighbour. */
function nearestInteger(value: number | undefined): number | undefined {
  return value === undefined ? value : Math.abs(value % 1) === 0.5 ? 2 * Math.round(value / 2) : Math.round(value);
}

export class Blob {
  [INNER]: Uint8Array;
  #type: string;

  constructor(given: Iterable<unknown> = [], options?: unknown) {
    if (Object(given) !== given) {
      throw new TypeError("a blob is made from a list of parts");
    }
    const parts = [];
    for (const part of given) {
      parts.push(part instanceof Blob ? part[INNER] : isBinary(part) ? bytesOf(part) : textOf(part));
    }
    const { endings = "transparent", type: asked = "" } = dictionaryOf(options);
    const isNative = oneOf(endings, ["transparent", "native"]) === "native";
    this[INNER] = joined(parts.map((part) => (typeof part === "string" ? utf8(isNative ? part.replace(/\r\n?/g, "\n") : part) : part)));
    const type = `${asked}`;
    this.#type = /^[ -~]*$/.test(type) ? type.toLowerCase() : "";
  }

  get size(): number {
    return this[INNER].length;
  }

  get type(): string {
    return this.#type;
  }

  slice(start?: number, end?: number, type?: string): Blob {
    return new Blob([this[INNER].subarray(nearestInteger(start), nearestInteger(end))], { type });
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

  constructor(parts: Iterable<unknown>, name: unknown, options?: unknown) {
    if (arguments.length < 2) {
      throw new TypeError("a file needs its parts and a name");
    }
    super(parts, options);
    this.#name = textOf(name);
    const { lastModified = Date.now() } = dictionaryOf(options);
    this.#lastModified = Number.isFinite(+lastModified) ? Math.trunc(lastModified) || 0 : 0;
  }

  get name(): string {
    return this.#name;
  }

  get lastModified(): number {
    return this.#lastModified;
  }
}
