// The state of a readable stream and of its controller. A read waits only while nothing is queued for it.

import { ignore, INNER } from "../values.js";
import { type Callback, checkedSize, innerOf, requireInner, type Strategy } from "./options.js";
import { after, invalidState, Outcome, Queue, rejected, resolved, shallowly, slowly, upon } from "./steps.js";

/** One of its methods is called once. */
export interface Read {
  next: Read | undefined;
  chunk(value: any): void;
  /** A read into a buffer gets that back. */
  close(empty?: ArrayBufferView): void;
  error(reason: unknown): void;
}

/** Whoever holds it is the stream's one reader. */
export class ReadLock {
  source: Source | undefined;
  closed = new Outcome();

  constructor(
    source: Source,
    readonly isByob = false,
  ) {
    if (source.lock) {
      throw invalidState("ReadableStream is locked");
    }
    this.source = source;
    source.lock = this;
    source.tell(this.closed);
  }

  release(): void {
    const { source } = this;
    if (source) {
      const error = invalidState("Reader released");
      this.closed.reject(error);
      source.released();
      this.source = source.lock = undefined;
      source.reads.drain((read) => read.error(error));
    }
  }
}

export abstract class Source {
  state: "readable" | "closed" | "errored" = "readable";
  reason: unknown;
  lock: ReadLock | undefined;
  reads = new Queue<Read>();
  queuedSize = 0;
  highWaterMark: number;
  isDisturbed = false;
  /** From its start until it is asked to close, or ends. */
  isActive = false;
  /** It closes once its queue is empty. */
  isClosing = false;
  isPulling = false;
  pullsAgain = false;
  /** They are dropped at its end. */
  onPull: Callback | undefined;
  onCancel: Callback | undefined;
  controller: object | undefined;
  /** For Node's `finished`. */
  ended: Outcome | undefined;

  constructor(highWaterMark: number, onPull: Callback | undefined, onCancel: Callback | undefined) {
    this.highWaterMark = highWaterMark;
    this.onPull = onPull;
    this.onCancel = onCancel;
  }

  /** It must be readable. */
  protected abstract serve(read: Read): void;
  protected abstract emptyQueue(): void;
  abstract enqueue(chunk: any): void;
  abstract close(): void;

  released(): void {}

  get desiredSize(): number | null {
    return this.state === "readable" ? this.highWaterMark - this.queuedSize : this.state === "closed" ? 0 : null;
  }

  /** `result` is that of its `start`. */
  start(result?: unknown): this {
    const begin = () => {
      this.isActive = !this.isClosing && this.state === "readable";
      this.pullIfNeeded();
    };
    upon(slowly(result), begin, this.error);
    return this;
  }

  read(read: Read): void {
    this.isDisturbed = true;
    if (this.state === "readable") {
      this.serve(read);
    } else if (this.state === "closed") {
      read.close();
    } else {
      read.error(this.reason);
    }
  }

  requireOpen(): void {
    if (this.isClosing || this.state !== "readable") {
      throw invalidState("Controller is already closed");
    }
  }

  pullIfNeeded(): void {
    if ((this.reads.first || this.highWaterMark > this.queuedSize) && this.onPull && this.isActive) {
      if (this.isPulling) {
        this.pullsAgain = true;
      } else {
        this.isPulling = true;
        upon(shallowly(this.pull), this.pulled, this.error);
      }
    }
  }

  pull = (): unknown => this.onPull?.(this.controller);

  pulled = (): void => {
    this.isPulling = false;
    if (this.pullsAgain) {
      this.pullsAgain = false;
      this.pullIfNeeded();
    }
  };

  error = (reason: unknown): void => {
    if (this.state === "readable") {
      this.emptyQueue();
      this.reason = reason;
      this.#end("errored");
      this.reads.drain((read) => read.error(reason));
    }
  };

  cancel(reason: unknown): Promise<undefined> {
    this.isDisturbed = true;
    if (this.state !== "readable") {
      return this.state === "closed" ? resolved() : rejected(this.reason);
    }
    const { onCancel = ignore } = this;
    this.finish();
    this.reads.drain((read) => read.close());
    this.emptyQueue();
    return after(resolved(shallowly(onCancel, reason)), ignore);
  }

  /** Reads into buffers stay, until their buffers come back. */
  finish(): void {
    this.#end("closed");
    if (!this.lock?.isByob) {
      this.reads.drain((read) => read.close());
    }
  }

  tell(outcome: Outcome | undefined): void {
    if (this.state === "closed") {
      outcome?.resolve();
    } else if (this.state === "errored") {
      outcome?.reject(this.reason);
    }
  }

  #end(state: "closed" | "errored"): void {
    this.state = state;
    this.isActive = false;
    this.onPull = this.onCancel = undefined;
    this.tell(this.lock?.closed);
    this.tell(this.ended);
  }
}

interface Entry {
  chunk: unknown;
  size: number;
  next: Entry | undefined;
}

export class ValueSource extends Source {
  queue = new Queue<Entry>();
  size: Strategy["size"];

  constructor({ highWaterMark, size }: Strategy, onPull: Callback | undefined, onCancel: Callback | undefined) {
    super(highWaterMark, onPull, onCancel);
    this.size = size;
  }

  protected serve(read: Read): void {
    if (!this.queue.first) {
      this.reads.push(read);
      return this.pullIfNeeded();
    }
    const entry = this.queue.shift();
    // Sums of fractions may not return to zero.
    this.queuedSize = this.queuedSize > entry.size ? this.queuedSize - entry.size : 0;
    if (this.isClosing && !this.queue.first) {
      this.finish();
    } else {
      this.pullIfNeeded();
    }
    read.chunk(entry.chunk);
  }

  protected emptyQueue(): void {
    this.queue.drain();
    this.queuedSize = 0;
  }

  enqueue(chunk: unknown): void {
    if (this.reads.first) {
      this.reads.shift().chunk(chunk);
    } else if (!this.isClosing && this.state === "readable") {
      const size = this.size ? this.#sizeOf(chunk) : 1;
      this.queue.push({ chunk, size, next: undefined });
      this.queuedSize += size;
    }
    this.pullIfNeeded();
  }

  #sizeOf(chunk: unknown): number {
    try {
      const { size } = this;
      return checkedSize(+(size!(chunk) as number));
    } catch (error) {
      this.error(error);
      throw error;
    }
  }

  close(): void {
    if (!this.isClosing && this.state === "readable") {
      this.isClosing = true;
      this.isActive = false;
      if (!this.queue.first) {
        this.finish();
      }
    }
  }
}

const sourceOf = (controller: unknown) => innerOf(controller, ValueSource, "ReadableStreamDefaultController");

export class ReadableStreamDefaultController<Chunk = any> {
  [INNER]: ValueSource;

  constructor(key?: unknown, source?: ValueSource) {
    requireInner(key);
    this[INNER] = source!;
  }

  get desiredSize(): number | null {
    return sourceOf(this).desiredSize;
  }

  close(): void {
    sourceOf(this).requireOpen();
    this[INNER].close();
  }

  enqueue(chunk?: Chunk): void {
    const source = sourceOf(this);
    source.requireOpen();
    source.enqueue(chunk);
  }

  error(reason?: unknown): void {
    sourceOf(this).error(reason);
  }
}
