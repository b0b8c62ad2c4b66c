// Compression streams. Packed data that is cut short or damaged is an error.

import { ReadableStream, TransformStream, type WritableStream } from "web-streams-polyfill";

import { native } from "./native.js";
import { bytesOf, ignore, textOf } from "./values.js";

const STEP_BYTES = 32 << 10;

/** It makes a chunk only when one is read, so that a small input cannot fill the memory at once. */
export function coded(source: ReadableStream, format: string, options: { packs?: boolean; mayBeEmpty?: boolean }): ReadableStream {
  const [step, reader] = [native.coder(textOf(format), options.packs ?? false), source.getReader()];
  let [input, isLast, hasEnded, isWhole] = [new Uint8Array() as Uint8Array, false, false, options.mayBeEmpty];

  async function next(): Promise<Uint8Array | undefined> {
    for (;;) {
      if (!hasEnded) {
        const [taken, made, ends] = step(input.subarray(0, STEP_BYTES), isLast);
        [input, hasEnded, isWhole] = [input.subarray(taken), ends, ends || (isWhole && !taken)];
        if (made.length) {
          return made;
        }
      }
      if (hasEnded && input.length) {
        throw new TypeError("more data follows the end of the packed data");
      }
      if (isLast && !isWhole) {
        throw new TypeError("the packed data is cut short");
      }
      if (isLast) {
        return undefined;
      }
      if (!input.length) {
        const { done, value } = await reader.read();
        [input, isLast] = [done ? input : bytesOf(value), done];
      }
    }
  }

  const fail = (error: unknown) => {
    reader.cancel(error).catch(ignore);
    throw error;
  };
  return new ReadableStream({
    pull: (to) => next().then((chunk) => (chunk ? to.enqueue(chunk) : to.close()), fail),
    cancel: (reason) => reader.cancel(reason),
  });
}

class CodingStream {
  readonly readable: ReadableStream;
  readonly writable: WritableStream;

  constructor(format: string, packs: boolean) {
    // The writer may use its buffer again, and may finish a first write before anybody reads.
    const pipe = new TransformStream({ transform: (chunk, to) => to.enqueue(bytesOf(chunk).slice()) }, {}, { highWaterMark: 1 });
    this.writable = pipe.writable;
    this.readable = coded(pipe.readable, format, { packs });
  }
}

export class CompressionStream extends CodingStream {
  constructor(format: string) {
    super(format, true);
  }
}

export class DecompressionStream extends CodingStream {
  constructor(format: string) {
    super(format, false);
  }
}
