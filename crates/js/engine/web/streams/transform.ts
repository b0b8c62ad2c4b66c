// `TransformStream`. A chunk is transformed once the readable side wants more.

import { INNER } from "../values.js";
import { type Callback, callbackOf, innerOf, ownerOf, requireInner, type Strategy, strategyOf, withMark } from "./options.js";
import { ReadableStream } from "./readable.js";
import { Sink } from "./sink.js";
import { ValueSource } from "./source.js";
import { after, deferred, invalidState, rejected, shallowly, slowly, upon } from "./steps.js";
import { WritableStream } from "./writable.js";

interface Endings {
  flush?: Callback;
  cancel?: Callback;
}

/** The readable side, which also holds what the two sides share. Its pull is to let a waiting write go on. */
class Transform extends ValueSource {
  isBlocked = true;
  unblock: (() => void) | undefined;
  transform: Callback;
  /** They are dropped at its end. */
  callbacks: Endings;
  /** Whether a write has failed without the transformer's doing. */
  #isSkipped = false;
  sink: Sink;
  /** Only the first of a close, an abort and a cancel calls the transformer. */
  #ending: Promise<undefined> | undefined;

  constructor(transform: Callback | undefined, callbacks: Endings, writing: Strategy, reading: Strategy) {
    super(reading, undefined, (reason) => this.#cancelled(reason));
    this.callbacks = callbacks;
    this.controller = new TransformStreamDefaultController(INNER, this);
    this.transform = transform ?? ((chunk) => this.pass(chunk));
    this.sink = new Sink(writing, {
      write: (chunk) => (this.isBlocked ? this.#wait(chunk) : this.transform(chunk, this.controller)),
      close: () => this.#flush(),
      abort: (reason) => this.#aborted(reason),
    });
    this.sink.onWriteError = (reason) => this.#isSkipped || this.fail(reason);
  }

  pullIfNeeded(): void {
    if ((this.reads.first || this.highWaterMark > this.queuedSize) && this.isActive) {
      this.goOn();
    }
  }

  goOn(): void {
    this.isBlocked = false;
    if (this.unblock) {
      this.unblock();
      this.unblock = undefined;
    }
  }

  /** A promise keeps the writer's context of `AsyncLocalStorage`. */
  #wait(chunk: unknown): Promise<unknown> {
    const { promise, resolve } = deferred();
    this.unblock = resolve as () => void;
    return after(promise, () => {
      this.#isSkipped = this.sink.state === "erroring";
      return this.#isSkipped ? rejected(this.sink.reason) : this.transform(chunk, this.controller);
    });
  }

  pass(chunk: unknown): void {
    if (this.reads.first) {
      this.reads.shift().chunk(chunk);
    } else {
      this.requireOpen();
      try {
        this.enqueue(chunk);
      } catch (error) {
        this.stopWriting(error);
        throw this.reason;
      }
    }
    if (!((this.reads.first || this.highWaterMark > this.queuedSize) && this.isActive)) {
      this.isBlocked = true;
    }
  }

  fail(reason: unknown): void {
    this.error(reason);
    this.stopWriting(reason);
  }

  stopWriting(reason: unknown): void {
    this.callbacks = {};
    this.sink.error(reason);
    this.goOn();
  }

  #flush(): Promise<undefined> {
    return this.#end(({ flush }) => flush?.(this.controller), this, () => this.close(), this.error);
  }

  #aborted(reason: unknown): Promise<undefined> {
    return this.#end(({ cancel }) => cancel?.(reason), this, () => this.error(reason), this.error);
  }

  #cancelled(reason: unknown): Promise<undefined> {
    const stop = (cause: unknown) => this.stopWriting(cause);
    return this.#end(({ cancel }) => cancel?.(reason), this.sink, () => stop(reason), stop);
  }

  /** `other` is the side that has not asked for the end. */
  #end(call: (callbacks: Endings) => unknown, other: { state: string; reason: unknown }, onDone: () => void, onError: (reason: unknown) => void): Promise<undefined> {
    if (!this.#ending) {
      const { promise, resolve, reject } = deferred();
      this.#ending = promise;
      const result = shallowly(call, this.callbacks);
      this.callbacks = {};
      upon(slowly(result), () => (other.state === "errored" ? reject(other.reason) : (onDone(), resolve(undefined))), (reason) => (onError(reason), reject(reason)));
    }
    return this.#ending!;
  }
}

export class TransformStream<Input = any, Output = any> {
  #readable: ReadableStream<Output>;
  #writable: WritableStream;

  constructor(
    given: { transform?(chunk: Input, to: TransformStreamDefaultController<Output>): unknown; flush?(to: TransformStreamDefaultController<Output>): unknown } | undefined = undefined,
    writing?: Partial<Strategy>,
    reading?: Partial<Strategy>,
  ) {
    const [owner, ofWriting, ofReading] = [ownerOf(given), strategyOf(writing), strategyOf(reading)];
    const [cancel, flush, readableType, start] = [callbackOf(owner, "cancel"), callbackOf(owner, "flush"), owner?.readableType, callbackOf(owner, "start")];
    const [transform, writableType] = [callbackOf(owner, "transform"), owner?.writableType];
    if (readableType !== undefined || writableType !== undefined) {
      throw new RangeError("a transformer has no type");
    }
    const inner = new Transform(transform, { flush, cancel }, withMark(ofWriting, 1), withMark(ofReading, 0));
    const started = deferred();
    this.#writable = new WritableStream(INNER, inner.sink.start(started.promise));
    this.#readable = new ReadableStream(INNER, inner.start(started.promise));
    started.resolve(start?.(inner.controller));
  }

  get readable(): ReadableStream<Output> {
    return this.#readable;
  }

  get writable(): WritableStream {
    return this.#writable;
  }
}

const transformOf = (controller: unknown) => innerOf(controller, Transform, "TransformStreamDefaultController");

export class TransformStreamDefaultController<Chunk = any> {
  [INNER]: Transform;

  constructor(key?: unknown, transform?: Transform) {
    requireInner(key);
    this[INNER] = transform!;
  }

  get desiredSize(): number | null {
    return transformOf(this).desiredSize;
  }

  enqueue(chunk?: Chunk): void {
    this[INNER].pass(chunk);
  }

  error(reason?: unknown): void {
    transformOf(this).fail(reason);
  }

  terminate(): void {
    transformOf(this).close();
    this[INNER].stopWriting(invalidState("TransformStream has been terminated"));
  }
}
