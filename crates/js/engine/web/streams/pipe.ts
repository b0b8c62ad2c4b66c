// `pipeTo`. A chunk passes with no promise, and is written in a job of its own.

import type { AbortSignal } from "../events.js";
import { ignore } from "../values.js";
import { type Sink, type Waiter, WriteLock } from "./sink.js";
import { type Read, ReadLock, type Source } from "./source.js";
import { after, deferred, invalidState, later, rejected, upon } from "./steps.js";

export interface PipeOptions {
  preventAbort: boolean;
  preventCancel: boolean;
  preventClose: boolean;
  signal: AbortSignal | undefined;
}

type Failure = { reason: unknown } | undefined;

export class Pipe implements Read, Waiter {
  next: Read | undefined;
  source: Source;
  sink: Sink;
  writeLock: WriteLock;
  /** From a read until its chunk is with the sink. */
  isReading = false;
  held: unknown;
  /** The chunks that were read, and are not yet written. */
  unwritten = 0;
  isEnding = false;
  /** It runs once none is left. */
  whenWritten: (() => void) | undefined;
  done = deferred();
  #readLock: ReadLock;
  #options: PipeOptions;

  constructor(source: Source, sink: Sink, options: PipeOptions) {
    this.source = source;
    this.sink = sink;
    this.#readLock = new ReadLock(source);
    this.writeLock = new WriteLock(sink);
    this.#options = options;
    source.isDisturbed = true;
    if (options.signal?.aborted) {
      this.#abort();
      return;
    }
    options.signal?.addEventListener("abort", this.#abort);
    this.#watch();
    later((this.writeLock.onRoom = this.step));
  }

  step = (): void => {
    if (!(this.isReading || this.sink.isFull || this.isEnding) && this.sink.state === "writable") {
      this.isReading = true;
      this.source.read(this);
    }
  };

  chunk(value: unknown): void {
    this.held = value;
    this.unwritten++;
    later(this.write);
  }

  write = (): void => {
    const chunk = this.held;
    this.held = undefined;
    this.sink.pass(this.writeLock, chunk, this);
    this.isReading = false;
    this.step();
  };

  resolve(): void {
    if (--this.unwritten === 0 && this.whenWritten) {
      later(this.whenWritten);
    }
  }

  /** The locks' promises tell of any failure or end. */
  reject(): void {
    this.resolve();
  }

  close(): void {}

  error(): void {}

  #watch(): void {
    const [{ source, sink }, { preventAbort, preventCancel, preventClose }] = [this, this.#options];
    const sourceFailed = (reason: unknown) => this.#end({ reason }, () => preventAbort || sink.abort(reason));
    const sinkFailed = (reason: unknown) => this.#end({ reason }, () => preventCancel || source.cancel(reason));
    const closeSink = () => (sink.closing || sink.state === "closed" ? undefined : sink.state === "errored" ? rejected(sink.reason) : sink.close());
    const sourceClosed = () => this.#end(undefined, () => preventClose || closeSink());
    if (source.state === "errored") {
      sourceFailed(source.reason);
    } else if (sink.state === "errored") {
      sinkFailed(sink.reason);
    } else if (source.state === "closed") {
      sourceClosed();
    } else if (sink.closing || sink.state === "closed") {
      sinkFailed(invalidState("Destination WritableStream is closed"));
    } else {
      after(this.#readLock.closed.promise, sourceClosed, sourceFailed);
      after(this.writeLock.closed.promise, ignore, sinkFailed);
    }
  }

  #abort = (): void => {
    const [{ source, sink }, { preventAbort, preventCancel, signal }] = [this, this.#options];
    const { reason } = signal!;
    this.#end({ reason }, () =>
      Promise.all([!preventAbort && sink.state === "writable" && sink.abort(reason), !preventCancel && source.state === "readable" && source.cancel(reason)]),
    );
  };

  /** What was read is written first, if the sink still takes it. */
  #end(failure: Failure, action: () => unknown): void {
    if (this.isEnding) {
      return;
    }
    this.isEnding = true;
    const act = () => {
      this.whenWritten = undefined;
      upon(action(), () => this.#finish(failure), (reason) => this.#finish({ reason }));
    };
    const actIfWritten = (): void => (this.unwritten ? void (this.whenWritten = actIfWritten) : act());
    if (this.sink.state === "writable" && !this.sink.closing) {
      later(actIfWritten);
    } else {
      act();
    }
  }

  #finish(failure: Failure): void {
    this.writeLock.release();
    this.#readLock.release();
    this.#options.signal?.removeEventListener("abort", this.#abort);
    if (failure) {
      this.done.reject(failure.reason);
    } else {
      this.done.resolve(undefined);
    }
  }
}
