// The content of a request or a response. It becomes a stream only if a service uses it as one.

import { Blob, byteStream, streamOf } from "./blobs.js";
import { structuredClone } from "./clone.js";
import type { AbortSignal } from "./events.js";
import { FormData, writeForm } from "./forms.js";
import { close, fairly, whenReady } from "./loop.js";
import { type Handle, native } from "./native.js";
import { ByteSource } from "./streams/byte-source.js";
import { ReadableStream } from "./streams/index.js";
import { URLSearchParams } from "./urls.js";
import { bytesOf, ignore, INNER, isBinary, joined, textOf, utf8 } from "./values.js";

/** A body that the host is receiving. */
export class Incoming {
  /** What `isEmpty` has read. */
  #first: { chunk: Uint8Array | undefined } | undefined;

  constructor(
    private handle: Handle,
    private signal?: AbortSignal,
  ) {
    signal?.addEventListener("abort", () => close(handle));
  }

  async next(): Promise<Uint8Array | undefined> {
    for (;;) {
      this.signal?.throwIfAborted();
      const chunk = this.#read();
      if (!chunk) {
        this.cancel();
      }
      if (chunk?.length !== 0) {
        return fairly(chunk);
      }
      await whenReady(this.handle);
    }
  }

  /** Whether it has ended with no bytes. It does not wait. */
  get isEmpty(): boolean {
    return !(this.#first = { chunk: this.#read() }).chunk;
  }

  #read(): Uint8Array | undefined {
    if (this.#first) {
      return [this.#first.chunk, (this.#first = undefined)][0];
    }
    try {
      return native.read(this.handle);
    } catch (cause) {
      throw new TypeError("terminated", { cause });
    }
  }

  cancel(): void {
    close(this.handle);
  }
}

/** Bytes here are never changed or handed out. */
export type Fixed = string | Uint8Array;

export interface Chunks {
  next(): Promise<Uint8Array | undefined>;
  cancel(reason?: unknown): void;
  /** From `lengths`. */
  length?: number;
}

export function isFixed(source: unknown): source is Fixed {
  return typeof source === "string" || source instanceof Uint8Array;
}

/** What each stream of a body stands for. If it is passed on untouched, it need not run. */
const origins = new WeakMap<ReadableStream, Fixed | Incoming>();

/** The streams that fail unless they give just so many bytes. */
export const lengths = new WeakMap<ReadableStream, number>();

function requireUnused(stream: ReadableStream): void {
  if (stream.locked || stream[INNER].isDisturbed) {
    throw new TypeError("the body is locked, or has been read");
  }
}

function chunksOf(stream: ReadableStream): Chunks {
  const reader = stream.getReader();
  stream[INNER].isDisturbed = true;
  return {
    async next() {
      const { done, value } = await reader.read();
      if (!done && !(value instanceof Uint8Array)) {
        throw new TypeError("a body's stream gave a chunk that is no Uint8Array");
      }
      return value;
    },
    cancel: (reason) => void reader.cancel(reason).catch(ignore),
    length: lengths.get(stream),
  };
}

export class Body {
  /** It is gone once it has been taken, unless it is a stream. */
  #source: Fixed | Incoming | ReadableStream | undefined;

  constructor(
    source: Fixed | Incoming | ReadableStream,
    readonly type = "",
  ) {
    this.#source = source;
  }

  static of(given: unknown): Body {
    if (typeof given === "object") {
      if (isBinary(given)) {
        return new Body(bytesOf(given).slice());
      }
      if (given instanceof ReadableStream) {
        requireUnused(given);
        return new Body(given);
      }
      if (given instanceof Blob) {
        return new Body(given[INNER], given.type);
      }
      if (given instanceof URLSearchParams) {
        return new Body(`${given}`, "application/x-www-form-urlencoded;charset=UTF-8");
      }
      if (given instanceof FormData) {
        const { bytes, type } = writeForm(given);
        return new Body(bytes, type);
      }
      if (Symbol.asyncIterator in given!) {
        return new Body(ReadableStream.from(encoded(given as AsyncIterable<unknown>)));
      }
    }
    return new Body(textOf(given), "text/plain;charset=UTF-8");
  }

  get isUsed(): boolean {
    return this.#source instanceof ReadableStream ? this.#source[INNER].isDisturbed : this.#source === undefined;
  }

  /** Whether it is known to have no bytes. */
  get isEmpty(): boolean {
    const source = this.#source instanceof ReadableStream ? origins.get(this.#source) : this.#source;
    return isFixed(source) ? !source.length : !this.isUsed && Boolean(source?.isEmpty);
  }

  get stream(): ReadableStream {
    const source = this.#source;
    if (source instanceof ReadableStream) {
      return source;
    }
    const stream = source instanceof Incoming ? byteStream(() => source.next(), () => source.cancel()) : streamOf(source ?? "");
    if (source === undefined) {
      chunksOf(stream);
    } else {
      origins.set(stream, source);
    }
    return (this.#source = stream);
  }

  /** Uses it up. */
  take(): Fixed | Chunks {
    const source = this.#source ?? this.stream;
    if (!(source instanceof ReadableStream)) {
      this.#source = undefined;
      return source;
    }
    requireUnused(source);
    const chunks = chunksOf(source);
    return origins.get(source) ?? chunks;
  }

  /** Uses it up, for another message. */
  move(): Body {
    const taken = this.take();
    if (isFixed(taken) || taken instanceof Incoming) {
      return new Body(taken);
    }
    const pull = (to: { enqueue(chunk: unknown): void; close(): void }) => taken.next().then((it) => (it ? to.enqueue(it) : to.close()));
    return new Body(new ReadableStream({ pull, cancel: taken.cancel }, { highWaterMark: 0 }));
  }

  clone(): Body {
    if (isFixed(this.#source)) {
      return new Body(this.#source);
    }
    requireUnused(this.stream);
    const origin = origins.get(this.stream);
    if (isFixed(origin)) {
      return new Body(origin);
    }
    const [kept, given] = forked(this.stream);
    this.#source = kept;
    return new Body(given);
  }
}

/** Like `tee`, but the two share no chunk. `tee` itself copies only for a stream of bytes. */
function forked(stream: ReadableStream): ReadableStream[] {
  if (stream[INNER] instanceof ByteSource) {
    return stream.tee();
  }
  const pairs = mapped(stream, (chunk) => [chunk, chunk instanceof Uint8Array ? new Uint8Array(chunk) : structuredClone(chunk)]);
  return pairs.tee().map((branch, at) => mapped(branch, (pair) => pair[at]));
}

function mapped(stream: ReadableStream, change: (chunk: any) => unknown): ReadableStream {
  const reader = stream.getReader();
  return new ReadableStream(
    { pull: (to) => reader.read().then(({ done, value }) => (done ? to.close() : to.enqueue(change(value)))), cancel: (reason) => reader.cancel(reason) },
    { highWaterMark: 0 },
  );
}

/** It copies, as a generator may fill its buffer again. */
async function* encoded(chunks: AsyncIterable<unknown>): AsyncGenerator<Uint8Array> {
  for await (const chunk of chunks) {
    yield typeof chunk === "string" ? utf8(chunk) : bytesOf(chunk).slice();
  }
}

export async function collect(source: Chunks): Promise<Uint8Array> {
  const chunks = [];
  for (let chunk; (chunk = await source.next()); ) {
    chunks.push(chunk);
  }
  return source instanceof Incoming && chunks.length === 1 ? chunks[0] : joined(chunks);
}

/** Writes all of a source to the host and finishes the body. After a failure, the host takes the body for broken. */
export async function transmit(source: Uint8Array | Chunks, body: Handle): Promise<void> {
  const chunks = source instanceof Uint8Array ? undefined : source;
  try {
    // An empty body ends before any other job runs. It declares no length, so after a pause it would leave in chunks.
    const whole = source instanceof Uint8Array && source.length ? source : undefined;
    for (let left = chunks ? await chunks.next() : whole; left; ) {
      const room = native.room(body);
      if (room) {
        native.write(body, left.subarray(0, room));
        // What is there and fits ends before any other job runs, too.
        if (chunks || left.length > room) {
          await fairly(undefined);
        }
        left = left.length > room ? left.subarray(room) : chunks && (await chunks.next());
      } else {
        await whenReady(body);
      }
    }
    for (native.flush(body); !native.room(body); ) {
      await whenReady(body);
    }
    native.finish(body);
  } catch (error) {
    close(body);
    chunks?.cancel(error);
    throw error;
  }
}
