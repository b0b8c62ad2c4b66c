// The state of a stream of bytes, whose reader may bring its own buffers. A buffer is transferred whenever it changes hands.

import { INNER, integerOf, UNTRANSFERABLE } from "../values.js";
import { type Callback, innerOf, requireInner } from "./options.js";
import { type Read, Source } from "./source.js";
import { invalidState, Queue } from "./steps.js";

type View = ArrayBufferView<ArrayBuffer>;
type ViewClass = (new (buffer: ArrayBuffer, offset: number, length: number) => View) & { BYTES_PER_ELEMENT?: number };

const VIEWS = new Map<unknown, ViewClass>(
  [BigInt64Array, BigUint64Array, Float16Array, Float32Array, Float64Array, Int8Array, Int16Array, Int32Array, Uint8Array, Uint8ClampedArray, Uint16Array, Uint32Array].map((it) => [it.name, it]),
);

interface Entry {
  bytes: Uint8Array<ArrayBuffer>;
  next: Entry | undefined;
}

/** A buffer that a read waits to have filled. Its sizes are in bytes. */
interface Fill {
  buffer: ArrayBuffer;
  bufferLength: number;
  offset: number;
  length: number;
  filled: number;
  least: number;
  elementSize: number;
  View: ViewClass;
  /** Its reader was released, so what it gets goes to the queue. */
  isOrphan: boolean;
  next: Fill | undefined;
}

export function classOf(view: View): ViewClass {
  return VIEWS.get(Reflect.get(Uint8Array.prototype, Symbol.toStringTag, view)) ?? DataView;
}

export function viewOf(given: unknown, mayBeEmpty = false): View {
  if (!ArrayBuffer.isView(given) || !(given.buffer instanceof ArrayBuffer) || given.buffer.detached || !(mayBeEmpty || given.byteLength)) {
    throw new TypeError("expected a view of an ArrayBuffer that is neither empty nor detached");
  }
  if (UNTRANSFERABLE in given.buffer) {
    throw new TypeError("this Buffer shares its memory with others, so a stream of bytes cannot take it: give it `new Uint8Array(buffer)`");
  }
  return given as View;
}

function fillOf(view: View, leastElements: number): Fill {
  const [View, { byteOffset: offset, byteLength: length }] = [classOf(view), view];
  const [elementSize, buffer] = [View.BYTES_PER_ELEMENT ?? 1, view.buffer.transferToFixedLength()];
  return { buffer, bufferLength: buffer.byteLength, offset, length, filled: 0, least: leastElements * elementSize, elementSize, View, isOrphan: false, next: undefined };
}

function filledPart({ View, buffer, offset, filled, elementSize }: Fill): View {
  return new View(buffer.transfer(), offset, filled / elementSize);
}

function transferred(view: View): Uint8Array<ArrayBuffer> {
  const { byteOffset, byteLength } = view;
  return new Uint8Array(view.buffer.transferToFixedLength(), byteOffset, byteLength);
}

export class ByteSource extends Source {
  queue = new Queue<Entry>();
  fills = new Queue<Fill>();
  #request: ReadableStreamBYOBRequest | null = null;

  constructor(
    highWaterMark: number,
    onPull: Callback | undefined,
    onCancel: Callback | undefined,
    readonly autoAllocated = 0,
  ) {
    super(highWaterMark, onPull, onCancel);
  }

  get request(): ReadableStreamBYOBRequest | null {
    const fill = this.fills.first;
    if (fill && !this.#request) {
      this.#request = new ReadableStreamBYOBRequest(INNER, this, new Uint8Array(fill.buffer, fill.offset + fill.filled, fill.length - fill.filled));
    }
    return this.#request;
  }

  protected serve(read: Read): void {
    if (this.queuedSize) {
      return this.#serveQueued(read);
    }
    if (this.autoAllocated) {
      try {
        this.fills.push(fillOf(new Uint8Array(this.autoAllocated), 1));
      } catch (error) {
        return read.error(error);
      }
    }
    this.reads.push(read);
    this.pullIfNeeded();
  }

  readInto(view: View, leastElements: number, read: Read): void {
    this.isDisturbed = true;
    if (this.state === "errored") {
      return read.error(this.reason);
    }
    const [fill, isFirst] = [fillOf(view, leastElements), !this.fills.first];
    if (isFirst && this.state === "closed") {
      return read.close(filledPart(fill));
    }
    if (isFirst && this.queuedSize) {
      if (this.#fillFromQueue(fill)) {
        const filled = filledPart(fill);
        this.#afterTaking();
        return read.chunk(filled);
      }
      if (this.isClosing) {
        this.error(new TypeError("the stream has too few bytes left for that buffer"));
        return read.error(this.reason);
      }
    }
    this.fills.push(fill);
    this.reads.push(read);
    if (isFirst) {
      this.pullIfNeeded();
    }
  }

  released(): void {
    const fill = this.fills.first;
    if (fill) {
      this.fills.drain();
      fill.isOrphan = true;
      this.fills.push(fill);
    }
  }

  protected emptyQueue(): void {
    this.#withdrawRequest();
    this.fills.drain();
    this.queue.drain();
    this.queuedSize = 0;
  }

  close(): void {
    if (this.isClosing || this.state !== "readable") {
      return;
    }
    const fill = this.fills.first;
    if (this.queuedSize) {
      this.isClosing = true;
      this.isActive = false;
    } else if (fill && fill.filled % fill.elementSize) {
      this.error(invalidState("Partial read"));
      throw this.reason;
    } else {
      this.finish();
    }
  }

  enqueue(chunk: View): void {
    if (this.isClosing || this.state !== "readable") {
      return;
    }
    const bytes = transferred(chunk);
    const fill = this.fills.first;
    if (fill) {
      fill.buffer = fill.buffer.transfer();
      this.#withdrawRequest();
      if (fill.isOrphan) {
        this.#queueOrphan();
      }
    }
    if (this.lock?.isByob) {
      this.#queue(bytes);
      this.#commit(this.#fillAll());
    } else {
      while (this.reads.first && this.queuedSize) {
        this.#serveQueued(this.reads.shift());
      }
      if (this.reads.first) {
        void (this.fills.first && this.fills.shift());
        this.reads.shift().chunk(bytes);
      } else {
        this.#queue(bytes);
      }
    }
    this.pullIfNeeded();
  }

  /** The source has written `count` bytes to the first buffer, which `view` may replace. */
  respond(count: number, view?: View): void {
    const fill = this.fills.first!;
    if ((this.state === "closed") !== (count === 0)) {
      throw new TypeError("respond with no bytes once the stream is closed, and only then");
    }
    if (fill.filled + count > fill.length || (view && (view.byteOffset !== fill.offset + fill.filled || view.buffer.byteLength !== fill.bufferLength))) {
      throw new RangeError("the response does not fit the request's view");
    }
    fill.buffer = (view ?? fill).buffer.transferToFixedLength();
    fill.filled += count;
    this.#withdrawRequest();
    if (this.state === "closed") {
      this.#returnBuffers();
    } else if (fill.isOrphan) {
      this.#queueOrphan();
      this.#commit(this.#fillAll());
    } else if (fill.filled >= fill.least) {
      const spare = fill.filled % fill.elementSize;
      this.fills.shift().filled -= spare;
      this.#queueCopy(fill, fill.filled, spare);
      this.#commit([fill, ...this.#fillAll()]);
    }
    this.pullIfNeeded();
  }

  #returnBuffers(): void {
    if (this.fills.first!.isOrphan) {
      this.fills.shift();
    }
    const fills = [];
    for (let read = this.reads.first; read; read = read.next) {
      fills.push(this.fills.shift());
    }
    this.#commit(fills);
  }

  /** A read can run a service's code, so all buffers are filled before the first is handed out. */
  #commit(fills: Fill[]): void {
    for (const fill of fills) {
      if (this.reads.first) {
        this.reads.shift()[this.state === "closed" ? "close" : "chunk"](filledPart(fill));
      }
    }
  }

  #fillAll(): Fill[] {
    const ready = [];
    while (this.fills.first && this.queuedSize) {
      if (this.#fillFromQueue(this.fills.first)) {
        ready.push(this.fills.shift());
      }
    }
    return ready;
  }

  /** Gives whether it has enough. If so, it has only whole elements. */
  #fillFromQueue(fill: Fill): boolean {
    const most = Math.min(fill.length, fill.filled + this.queuedSize);
    const whole = most - (most % fill.elementSize);
    const [isReady, target] = [whole >= fill.least, new Uint8Array(fill.buffer, fill.offset)];
    for (const end = isReady ? whole : most; fill.filled < end; ) {
      const entry = this.queue.first!;
      const part = entry.bytes.subarray(0, end - fill.filled);
      target.set(part, fill.filled);
      fill.filled += part.length;
      this.queuedSize -= part.length;
      if (!(entry.bytes = entry.bytes.subarray(part.length)).length) {
        this.queue.shift();
      }
    }
    return isReady;
  }

  #serveQueued(read: Read): void {
    const { bytes } = this.queue.shift();
    this.queuedSize -= bytes.length;
    this.#afterTaking();
    read.chunk(bytes);
  }

  #afterTaking(): void {
    if (this.isClosing && !this.queuedSize) {
      this.finish();
    } else {
      this.pullIfNeeded();
    }
  }

  #queue(bytes: Uint8Array<ArrayBuffer>): void {
    this.queue.push({ bytes, next: undefined });
    this.queuedSize += bytes.length;
  }

  #queueCopy(fill: Fill, start: number, count: number): void {
    if (count) {
      this.#queue(new Uint8Array(fill.buffer, fill.offset + start, count).slice());
    }
  }

  #queueOrphan(): void {
    const fill = this.fills.shift();
    this.#queueCopy(fill, 0, fill.filled);
  }

  #withdrawRequest(): void {
    if (this.#request) {
      this.#request[INNER] = undefined;
      this.#request = null;
    }
  }
}

export class ReadableStreamBYOBRequest {
  /** It is gone once the request has its response. */
  [INNER]: { source: ByteSource; view: Uint8Array<ArrayBuffer> } | undefined;

  constructor(key?: unknown, source?: ByteSource, view?: Uint8Array<ArrayBuffer>) {
    requireInner(key);
    this[INNER] = { source: source!, view: view! };
  }

  get view(): Uint8Array<ArrayBuffer> | null {
    return this[INNER]?.view ?? null;
  }

  respond(count: unknown): void {
    const written = integerOf(count, "the count of bytes", Number.MAX_SAFE_INTEGER);
    const { source, view } = pending(this);
    viewOf(view, true);
    source.respond(written);
  }

  respondWithNewView(given: unknown): void {
    const view = viewOf(given, true);
    pending(this).source.respond(view.byteLength, view);
  }
}

function pending({ [INNER]: parts }: ReadableStreamBYOBRequest): NonNullable<typeof parts> {
  if (!parts) {
    throw invalidState("This BYOB request has been invalidated");
  }
  return parts;
}

const sourceOf = (controller: unknown) => innerOf(controller, ByteSource, "ReadableByteStreamController");

export class ReadableByteStreamController {
  [INNER]: ByteSource;

  constructor(key?: unknown, source?: ByteSource) {
    requireInner(key);
    this[INNER] = source!;
  }

  get byobRequest(): ReadableStreamBYOBRequest | null {
    return sourceOf(this).request;
  }

  get desiredSize(): number | null {
    return sourceOf(this).desiredSize;
  }

  close(): void {
    sourceOf(this).requireOpen();
    this[INNER].close();
  }

  enqueue(chunk: unknown): void {
    const source = sourceOf(this);
    viewOf(chunk);
    source.requireOpen();
    source.enqueue(chunk as View);
  }

  error(reason?: unknown): void {
    sourceOf(this).error(reason);
  }
}
