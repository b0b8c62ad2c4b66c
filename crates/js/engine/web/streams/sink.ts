// The state of a writable stream and of its controller. One write or close is under way at a time, and an error waits for it.

import { AbortController } from "../events.js";
import { type Callback, checkedSize, type Strategy } from "./options.js";
import { deferred, invalidState, Outcome, Queue, rejected, resolved, shallowly, slowly, upon } from "./steps.js";

export interface Waiter {
  resolve(value?: undefined): void;
  reject(reason: unknown): void;
}

interface Write {
  chunk: unknown;
  size: number;
  waiter: Waiter;
  next: Write | undefined;
}

export interface SinkCallbacks {
  write?: Callback;
  close?: Callback;
  abort?: Callback;
}

/** Whoever holds it is the stream's one writer. */
export class WriteLock {
  sink: Sink | undefined;
  ready = new Outcome();
  closed = new Outcome();
  /** For a pipe, which needs no promise. It reads at once, and writes in a later job. */
  onRoom: (() => void) | undefined;

  constructor(sink: Sink) {
    if (sink.lock) {
      throw invalidState("WritableStream is locked");
    }
    this.sink = sink;
    sink.lock = this;
    sink.tell(this.closed);
    if (sink.state === "erroring" || sink.state === "errored") {
      this.ready.reject(sink.reason);
    } else if (!sink.isFull || sink.closing || sink.state === "closed") {
      this.ready.resolve();
    }
  }

  release(): void {
    if (this.sink) {
      const error = invalidState("Writer has been released");
      this.ready.reject(error);
      this.closed.reject(error);
      this.sink = this.sink.lock = undefined;
    }
  }
}

export class Sink {
  state: "writable" | "erroring" | "errored" | "closed" = "writable";
  reason: unknown;
  lock: WriteLock | undefined;
  /** The first may be under way. */
  writes = new Queue<Write>();
  queuedSize = 0;
  highWaterMark: number;
  size: Strategy["size"];
  isFull: boolean;
  isStarted = false;
  /** Whether a write or the close is under way. */
  isBusy = false;
  closing: PromiseWithResolvers<undefined> | undefined;
  aborting: (PromiseWithResolvers<undefined> & { reason: unknown; wasErroring: boolean }) | undefined;
  /** They are dropped at its end. */
  callbacks: SinkCallbacks;
  onWriteError: ((reason: unknown) => void) | undefined;
  controller: object | undefined;
  /** For Node's `finished`. */
  ended: Outcome | undefined;
  #aborter: AbortController | undefined;

  constructor({ highWaterMark, size }: Strategy, callbacks: SinkCallbacks) {
    this.highWaterMark = highWaterMark;
    this.size = size;
    this.isFull = highWaterMark <= 0;
    this.callbacks = callbacks;
  }

  get aborter(): AbortController {
    return (this.#aborter ??= new AbortController());
  }

  get desiredSize(): number | null {
    return this.state === "writable" ? this.highWaterMark - this.queuedSize : this.state === "closed" ? 0 : null;
  }

  /** `result` is that of its `start`. */
  start(result: unknown): this {
    const begin = () => {
      this.isStarted = true;
      this.advance();
    };
    upon(slowly(result), begin, (reason) => ((this.isStarted = true), this.#fail(reason)));
    return this;
  }

  write(lock: WriteLock, chunk: unknown, waiter: Waiter): void {
    const size = this.size ? this.#sizeOf(chunk) : 1;
    if (this.lock !== lock) {
      return waiter.reject(invalidState("Writer has been released"));
    }
    if (this.state !== "writable" || this.closing) {
      const isClosed = this.state === "closed" || (this.closing && this.state !== "errored");
      return waiter.reject(isClosed ? invalidState("WritableStream is closed") : this.reason);
    }
    this.writes.push({ chunk, size, waiter, next: undefined });
    try {
      this.#count(checkedSize(size));
    } catch (error) {
      return this.error(error);
    }
    this.advance();
  }

  /** The same for a pipe, where nobody can see the queue. A chunk that the sink takes at once never enters it. */
  pass(lock: WriteLock, chunk: unknown, waiter: Waiter): void {
    if (this.isBusy || this.size || this.closing || !this.isStarted || this.lock !== lock || this.state !== "writable") {
      return this.write(lock, chunk, waiter);
    }
    const result = this.#begin(chunk);
    if (result === undefined && this.state === "writable") {
      this.isBusy = false;
      return waiter.resolve();
    }
    this.writes.push({ chunk, size: 1, waiter, next: undefined });
    this.#count(1);
    upon(result, this.written, this.notWritten);
  }

  #begin(chunk: unknown): unknown {
    this.isBusy = true;
    try {
      return this.callbacks.write?.(chunk, this.controller);
    } catch (error) {
      return rejected(error);
    }
  }

  #count(size: number): void {
    if ((this.queuedSize += size) >= this.highWaterMark && !this.isFull && this.state === "writable") {
      this.isFull = true;
      this.lock?.ready.renew();
    }
  }

  #sizeOf(chunk: unknown): number {
    try {
      const { size } = this;
      return +(size!(chunk) as number);
    } catch (error) {
      this.error(error);
      return 1;
    }
  }

  advance(): void {
    if (this.isBusy || !this.isStarted) {
      return;
    }
    if (this.state !== "writable") {
      return this.state === "erroring" ? this.#finishErroring() : undefined;
    }
    if (this.writes.first) {
      upon(this.#begin(this.writes.first.chunk), this.written, this.notWritten);
    } else if (this.closing) {
      this.isBusy = true;
      const { close } = this.#takeCallbacks();
      upon(close && shallowly(() => close()), () => this.#closed(), (reason) => this.#notClosed(reason));
    }
  }

  written = (): void => {
    const { size, waiter } = this.writes.shift();
    this.isBusy = false;
    // Sums of fractions may not return to zero.
    this.queuedSize = this.queuedSize > size ? this.queuedSize - size : 0;
    waiter.resolve();
    if (this.isFull && this.queuedSize < this.highWaterMark && !this.closing && this.state === "writable") {
      this.isFull = false;
      this.lock?.ready.resolve();
      this.lock?.onRoom?.();
    }
    this.advance();
  };

  notWritten = (reason: unknown): void => {
    this.onWriteError?.(reason);
    if (this.state === "writable") {
      this.#takeCallbacks();
    }
    this.isBusy = false;
    this.writes.shift().waiter.reject(reason);
    this.#fail(reason);
  };

  close(): Promise<undefined> {
    if (this.closing || this.state === "closed" || this.state === "errored") {
      return rejected(invalidState("WritableStream is closed"));
    }
    const { promise } = (this.closing = deferred());
    if (this.isFull && this.state === "writable") {
      this.lock?.ready.resolve();
    }
    this.advance();
    return promise;
  }

  #closed(): void {
    this.closing!.resolve(undefined);
    this.aborting?.resolve(undefined);
    this.isBusy = false;
    this.closing = this.aborting = this.reason = undefined;
    this.state = "closed";
    this.#tellAll();
  }

  #notClosed(reason: unknown): void {
    this.closing!.reject(reason);
    this.aborting?.reject(reason);
    this.isBusy = false;
    this.closing = this.aborting = undefined;
    this.#fail(reason);
  }

  abort(reason: unknown): Promise<undefined> {
    const isOver = () => this.state === "closed" || this.state === "errored";
    if (!isOver()) {
      this.aborter.abort(reason);
    }
    // A listener of the signal may have ended it.
    if (isOver()) {
      return resolved();
    }
    const { promise } = (this.aborting ??= { ...deferred(), reason, wasErroring: this.state === "erroring" });
    if (this.state === "writable") {
      this.#startErroring(reason);
    }
    return promise;
  }

  error(reason: unknown): void {
    if (this.state === "writable") {
      this.#takeCallbacks();
      this.#startErroring(reason);
    }
  }

  #fail(reason: unknown): void {
    if (this.state === "writable") {
      this.#startErroring(reason);
    } else {
      this.#finishErroring();
    }
  }

  #startErroring(reason: unknown): void {
    this.state = "erroring";
    this.reason = reason;
    this.lock?.ready.reject(reason);
    this.advance();
  }

  #finishErroring(): void {
    const { aborting, reason } = this;
    this.state = "errored";
    this.aborting = undefined;
    this.queuedSize = 0;
    this.writes.drain((write) => write.waiter.reject(reason));
    const end = () => {
      this.closing?.reject(reason);
      this.closing = undefined;
      this.#tellAll();
    };
    if (!aborting || aborting.wasErroring) {
      aborting?.reject(reason);
      return end();
    }
    const { abort } = this.#takeCallbacks();
    upon(abort && shallowly(abort, aborting.reason), () => (aborting.resolve(undefined), end()), (error) => (aborting.reject(error), end()));
  }

  #takeCallbacks(): SinkCallbacks {
    const { callbacks } = this;
    this.callbacks = {};
    this.size = undefined;
    return callbacks;
  }

  tell(outcome: Outcome | undefined): void {
    if (this.state === "closed") {
      outcome?.resolve();
    } else if (this.state === "errored") {
      outcome?.reject(this.reason);
    }
  }

  #tellAll(): void {
    this.tell(this.lock?.closed);
    this.tell(this.ended);
  }
}
