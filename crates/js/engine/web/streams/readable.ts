// `ReadableStream`, its readers and its iterator.

import { requireSignal } from "../events.js";
import { dictionaryOf, ignore, INNER, integerOf, oneOf } from "../values.js";
import { ByteSource, classOf, ReadableByteStreamController, viewOf } from "./byte-source.js";
import { callbackOf, innerOf, ownerOf, type Strategy, strategyOf, withMark } from "./options.js";
import { Pipe, type PipeOptions } from "./pipe.js";
import { type Read, ReadableStreamDefaultController, ReadLock, Source, ValueSource } from "./source.js";
import { after, deferred, invalidState, later, rejected, resolved } from "./steps.js";
import { tee } from "./tee.js";
import { sinkOf, type WritableStream } from "./writable.js";

type Result<Chunk> = { done: false; value: Chunk } | { done: true; value: undefined };

interface Callbacks<Controller> {
  start?(to: Controller): unknown;
  pull?(to: Controller): unknown;
  cancel?(reason: unknown): unknown;
}

const sourceOf = (stream: unknown) => innerOf(stream, Source, "ReadableStream");

function sourceFor(given: unknown, options: unknown): Source {
  const [owner, strategy] = [ownerOf(given), strategyOf(options)];
  const asked = owner?.autoAllocateChunkSize;
  const autoAllocated = asked === undefined ? undefined : integerOf(asked, "autoAllocateChunkSize", Number.MAX_SAFE_INTEGER);
  const [cancel, pull, start, type] = [callbackOf(owner, "cancel"), callbackOf(owner, "pull"), callbackOf(owner, "start"), owner?.type];
  if (type === undefined) {
    const source = new ValueSource(withMark(strategy, 1), pull, cancel);
    source.controller = new ReadableStreamDefaultController(INNER, source);
    return source.start(start?.(source.controller));
  }
  oneOf(type, ["bytes"]);
  if (strategy.size) {
    throw new RangeError("a stream of bytes takes no size");
  }
  const source = new ByteSource(withMark(strategy, 0).highWaterMark, pull, cancel, autoAllocated);
  if (autoAllocated === 0) {
    throw new TypeError("autoAllocateChunkSize cannot be 0");
  }
  source.controller = new ReadableByteStreamController(INNER, source);
  return source.start(start?.(source.controller));
}

function pipeOf(source: Source, destination: unknown, given: unknown): Pipe {
  const sink = sinkOf(destination);
  const { preventAbort, preventCancel, preventClose, signal } = dictionaryOf(given);
  const options: PipeOptions = { preventAbort: !!preventAbort, preventCancel: !!preventCancel, preventClose: !!preventClose, signal: signal === undefined ? signal : requireSignal(signal) };
  if (source.lock || sink.lock) {
    throw invalidState("ReadableStream is locked");
  }
  return new Pipe(source, sink, options);
}

export class ReadableStream<Chunk = any> {
  [INNER]: Source;

  constructor(given: Callbacks<ReadableStreamDefaultController> & { type?: undefined }, strategy?: Partial<Strategy>);
  constructor(given: Callbacks<ReadableByteStreamController> & { type: "bytes" });
  /** Only the modules here have `INNER`. */
  constructor(key: typeof INNER, state: Source);
  constructor(given: unknown = undefined, options?: unknown) {
    this[INNER] = given === INNER ? (options as Source) : sourceFor(given, options);
  }

  static from(iterable: any): ReadableStream {
    const asyncMethod = iterable[Symbol.asyncIterator];
    const iterator = objectOf(Reflect.apply(asyncMethod ?? iterable[Symbol.iterator], iterable, []));
    const { next } = iterator;
    const stepped = async (result: any) => (asyncMethod ? objectOf(await result) : { done: objectOf(result).done, value: await result.value });
    const take = (result: IteratorResult<unknown>) => (result.done ? source.close() : source.enqueue(result.value));
    const pull = () => after(stepped(Reflect.apply(next, iterator, [])), take);
    const cancel = (reason: unknown) => {
      const end = iterator.return ?? undefined;
      return end === undefined || stepped(Reflect.apply(end, iterator, [reason]));
    };
    const source: Source = new ValueSource({ highWaterMark: 0, size: undefined }, pull, cancel);
    return new ReadableStream(INNER, source.start());
  }

  get locked(): boolean {
    return sourceOf(this).lock !== undefined;
  }

  cancel(reason?: unknown): Promise<undefined> {
    return sourceOf(this).lock ? rejected(invalidState("ReadableStream is locked")) : this[INNER].cancel(reason);
  }

  getReader(): ReadableStreamDefaultReader<Chunk>;
  getReader(options: unknown = undefined): unknown {
    const { mode } = dictionaryOf(options);
    return mode === undefined ? new ReadableStreamDefaultReader(this) : oneOf(mode, ["byob"]) && new ReadableStreamBYOBReader(this);
  }

  pipeThrough(pair: unknown, options: unknown = undefined): ReadableStream {
    const source = sourceOf(this);
    const { readable } = dictionaryOf(pair);
    sourceOf(readable);
    after(pipeOf(source, dictionaryOf(pair).writable, options).done.promise, undefined, ignore);
    return readable;
  }

  pipeTo(destination: WritableStream, options: unknown = undefined): Promise<undefined> {
    try {
      return pipeOf(sourceOf(this), destination, options).done.promise;
    } catch (error) {
      return rejected(error);
    }
  }

  tee(): ReadableStream<Chunk>[] {
    return tee(sourceOf(this)).map((branch) => new ReadableStream(INNER, branch));
  }

  values(options: unknown = undefined): AsyncIterableIterator<Chunk> {
    const [source, { preventCancel }] = [sourceOf(this), dictionaryOf(options)];
    return Object.create(iteratorPrototype, { [INNER]: { value: new Iteration(new ReadLock(source), !preventCancel) } });
  }
}

Object.defineProperty(ReadableStream.prototype, Symbol.asyncIterator, { value: ReadableStream.prototype.values, writable: true, configurable: true });

function objectOf(value: any): any {
  if (Object(value) !== value) {
    throw new TypeError("an iterator and each of its results must be an object");
  }
  return value;
}

class PromisedRead implements Read {
  next: Read | undefined;
  result = deferred();

  chunk(value: unknown): void {
    this.result.resolve({ value, done: false });
  }

  close(empty?: ArrayBufferView): void {
    this.result.resolve({ value: empty, done: true });
  }

  error(reason: unknown): void {
    this.result.reject(reason);
  }
}

const lockOf = (reader: unknown) => innerOf(reader, ReadLock, "stream's reader");
const released = () => rejected(invalidState("The reader is not attached to a stream"));

export class ReadableStreamDefaultReader<Chunk = any> {
  [INNER]: ReadLock;

  constructor(stream: unknown) {
    this[INNER] = new ReadLock(sourceOf(stream));
  }

  get closed(): Promise<undefined> {
    return lockOf(this).closed.promise;
  }

  cancel(reason?: unknown): Promise<undefined> {
    return lockOf(this).source?.cancel(reason) ?? released();
  }

  read(): Promise<Result<Chunk>> {
    const { source } = lockOf(this);
    if (!source) {
      return released();
    }
    const read = new PromisedRead();
    source.read(read);
    return read.result.promise;
  }

  releaseLock(): void {
    lockOf(this).release();
  }
}

export class ReadableStreamBYOBReader {
  [INNER]: ReadLock;

  constructor(stream: unknown) {
    this[INNER] = new ReadLock(innerOf(stream, ByteSource, "stream of bytes"), true);
  }

  get closed(): Promise<undefined> {
    return lockOf(this).closed.promise;
  }

  cancel(reason?: unknown): Promise<undefined> {
    return lockOf(this).source?.cancel(reason) ?? released();
  }

  read(given: unknown, options: unknown = undefined): Promise<Result<ArrayBufferView>> {
    try {
      const [{ source }, view, { min = 1 }] = [lockOf(this), viewOf(given), dictionaryOf(options)];
      const least = integerOf(min, "min", Number.MAX_SAFE_INTEGER);
      if (!least || least * (classOf(view).BYTES_PER_ELEMENT ?? 1) > view.byteLength) {
        throw new (least ? RangeError : TypeError)("min must be from 1 to the view's length");
      }
      if (!source) {
        return released();
      }
      const read = new PromisedRead();
      (source as ByteSource).readInto(view, least, read);
      return read.result.promise;
    } catch (error) {
      return rejected(error);
    }
  }

  releaseLock(): void {
    lockOf(this).release();
  }
}

/** Each step begins once the one before has ended. */
class Iteration {
  #last: Promise<unknown> | undefined;

  constructor(
    readonly lock: ReadLock,
    readonly cancels: boolean,
  ) {}

  inTurn(step: () => Promise<unknown>): Promise<unknown> {
    const promise = (this.#last = this.#last ? after(this.#last, step, step) : step());
    const forget = () => (this.#last = this.#last === promise ? undefined : this.#last);
    return after(promise, (result) => (forget(), result), (reason) => (forget(), rejected(reason)));
  }

  read = (): Promise<unknown> => {
    const { lock } = this;
    const { promise, resolve, reject } = deferred();
    const close = () => (lock.release(), resolve({ value: undefined, done: true }));
    if (lock.source) {
      lock.source.read({ next: undefined, chunk: (value) => later(() => resolve({ value, done: false })), close, error: (reason) => (lock.release(), reject(reason)) });
    } else {
      close();
    }
    return promise;
  };

  end(value: unknown): Promise<unknown> {
    const cancelled = this.cancels ? this.lock.source?.cancel(value) : undefined;
    this.lock.release();
    return after(resolved(cancelled), () => ({ value, done: true }));
  }
}

const iterationOf = (iterator: unknown) => innerOf(iterator, Iteration, "stream's iterator");

const iteratorPrototype = {
  __proto__: Object.getPrototypeOf(Object.getPrototypeOf(async function* () {}).prototype),
  next(): Promise<unknown> {
    const iteration = iterationOf(this);
    return iteration.inTurn(iteration.read);
  },
  return(value: unknown): Promise<unknown> {
    const iteration = iterationOf(this);
    return iteration.inTurn(() => iteration.end(value));
  },
};
