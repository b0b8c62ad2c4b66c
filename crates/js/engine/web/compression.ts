// Compression streams. Packed data that is cut short or damaged is an error.

import { byteStream } from "./blobs.js";
import { native } from "./native.js";
import { ReadableStream, TransformStream, type WritableStream } from "./streams/index.js";
import { bytesOf, ignore, textOf } from "./values.js";

const STEP_BYTES = 32 << 10;
/** The low bits of the first byte of zlib's header. */
const ZLIB_METHOD = 8;

/**
 * It makes a chunk only when one is read, so that a small input cannot fill the memory at once.
 *
 * A body of HTTP may also be empty, be several gzip files with zeros after them, or be `deflate` with no header.
 */
export function coded(source: ReadableStream, format: string, options: { packs?: boolean; isHttp?: boolean }): ReadableStream {
  let step = native.coder(textOf(format), options.packs ?? false);
  const reader = source.getReader();
  let [input, isLast, hasEnded, isWhole] = [new Uint8Array() as Uint8Array, false, false, options.isHttp];

  async function next(): Promise<Uint8Array | undefined> {
    for (;;) {
      if (options.isHttp && isWhole && input.length) {
        if (format === "deflate" && (input[0] & 15) !== ZLIB_METHOD) {
          step = native.coder("deflate-raw", false);
        } else if (format === "gzip" && hasEnded && input.some(Boolean)) {
          [step, hasEnded] = [native.coder(format, false), false];
        } else if (format === "gzip" && hasEnded) {
          input = new Uint8Array();
        }
      }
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
  const cancel = (reason: unknown) => reader.cancel(reason);
  if (options.isHttp) {
    return byteStream(() => next().catch(fail), cancel);
  }
  return new ReadableStream({ pull: (to) => next().then((chunk) => (chunk ? to.enqueue(chunk) : to.close()), fail), cancel });
}

class CodingStream {
  readonly readable: ReadableStream;
  readonly writable: WritableStream;

  constructor(format: string, packs: boolean) {
    // The writer may use its buffer again, and may finish its first writes before anybody reads.
    const pipe = new TransformStream({ transform: (chunk, to) => to.enqueue(bytesOf(chunk).slice()) }, {}, { highWaterMark: STEP_BYTES, size: (chunk) => chunk.length });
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
