// `WritableStream`, its writer and its controller.

import type { AbortSignal } from "../events.js";
import { INNER } from "../values.js";
import { callbackOf, innerOf, ownerOf, requireInner, strategyOf, withMark } from "./options.js";
import { Sink, WriteLock } from "./sink.js";
import { deferred, invalidState, rejected } from "./steps.js";

export const sinkOf = (stream: unknown): Sink => innerOf(stream, Sink, "WritableStream");

export class WritableStream {
  [INNER]: Sink;

  constructor(given: { write?(chunk: unknown): unknown; close?(): unknown; abort?(reason: unknown): unknown }, strategy?: { size(chunk: unknown): number });
  /** Only the modules here have `INNER`. */
  constructor(key: typeof INNER, state: Sink);
  constructor(given: unknown = undefined, options?: unknown) {
    if (given === INNER) {
      this[INNER] = options as Sink;
      return;
    }
    const [owner, strategy] = [ownerOf(given), strategyOf(options)];
    const [abort, close, start, type, write] = [callbackOf(owner, "abort"), callbackOf(owner, "close"), callbackOf(owner, "start"), owner?.type, callbackOf(owner, "write")];
    if (type !== undefined) {
      throw new RangeError("a sink has no type");
    }
    const sink = (this[INNER] = new Sink(withMark(strategy, 1), { abort, close, write }));
    sink.controller = new WritableStreamDefaultController(INNER, sink);
    sink.start(start?.(sink.controller));
  }

  get locked(): boolean {
    return sinkOf(this).lock !== undefined;
  }

  abort(reason?: unknown): Promise<undefined> {
    return this.locked ? rejected(invalidState("WritableStream is locked")) : this[INNER].abort(reason);
  }

  close(): Promise<undefined> {
    return this.locked ? rejected(invalidState("WritableStream is locked")) : this[INNER].close();
  }

  getWriter(): WritableStreamDefaultWriter {
    return new WritableStreamDefaultWriter(this);
  }
}

const lockOf = (writer: unknown) => innerOf(writer, WriteLock, "WritableStreamDefaultWriter");
const released = () => invalidState("Writer is not bound to a WritableStream");

export class WritableStreamDefaultWriter {
  [INNER]: WriteLock;

  constructor(stream: unknown) {
    this[INNER] = new WriteLock(sinkOf(stream));
  }

  get closed(): Promise<undefined> {
    return lockOf(this).closed.promise;
  }

  get desiredSize(): number | null {
    const { sink } = lockOf(this);
    if (!sink) {
      throw released();
    }
    return sink.desiredSize;
  }

  get ready(): Promise<undefined> {
    return lockOf(this).ready.promise;
  }

  abort(reason?: unknown): Promise<undefined> {
    return lockOf(this).sink?.abort(reason) ?? rejected(released());
  }

  close(): Promise<undefined> {
    return lockOf(this).sink?.close() ?? rejected(released());
  }

  releaseLock(): void {
    lockOf(this).release();
  }

  write(chunk?: unknown): Promise<undefined> {
    const lock = lockOf(this);
    if (!lock.sink) {
      return rejected(released());
    }
    const waiter = deferred();
    lock.sink.write(lock, chunk, waiter);
    return waiter.promise;
  }
}

export class WritableStreamDefaultController {
  #sink: Sink;

  constructor(key?: unknown, sink?: Sink) {
    requireInner(key);
    this.#sink = sink!;
  }

  get signal(): AbortSignal {
    return this.#sink.aborter.signal;
  }

  error(reason?: unknown): void {
    this.#sink.error(reason);
  }
}
