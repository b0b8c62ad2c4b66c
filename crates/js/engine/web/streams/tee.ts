// `tee`. Either branch's pull reads for both. The branches of a stream of bytes share no buffer.

import { ignore } from "../values.js";
import { ByteSource } from "./byte-source.js";
import { type Read, ReadLock, type Source, ValueSource } from "./source.js";
import { after, deferred, later, shallowly } from "./steps.js";

type View = ArrayBufferView<ArrayBuffer>;

class Tee implements Read {
  next: Read | undefined;
  branches: Source[];
  #source: Source;
  #lock!: ReadLock;
  #isReading = false;
  /** The branch whose buffer the read fills, if any. */
  #lender: number | undefined;
  #wantsMore = [false, false];
  #isCancelled = [false, false];
  #reasons: unknown[] = [undefined, undefined];
  #cancelled = deferred();

  constructor(source: Source) {
    this.#source = source;
    this.#take(false);
    this.branches = [0, 1].map((at) => {
      const [pull, cancel] = [() => this.#pull(at), (reason: unknown) => this.#cancel(at, reason)];
      return (source instanceof ByteSource ? new ByteSource(0, pull, cancel) : new ValueSource({ highWaterMark: 1, size: undefined }, pull, cancel)).start();
    });
  }

  #take(isByob: boolean): void {
    const lock = (this.#lock = new ReadLock(this.#source, isByob));
    after(lock.closed.promise, ignore, (reason) => {
      if (lock === this.#lock) {
        this.branches.forEach((branch) => branch.error(reason));
        this.#settle();
      }
    });
  }

  #pull(at: number): void {
    if (this.#isReading) {
      this.#wantsMore[at] = true;
      return;
    }
    const branch = this.branches[at];
    const view = branch instanceof ByteSource && branch.request?.view;
    this.#isReading = true;
    this.#lender = view ? at : undefined;
    if (this.#lock.isByob !== Boolean(view)) {
      this.#lock.release();
      this.#take(Boolean(view));
    }
    if (view) {
      (this.#source as ByteSource).readInto(view, 1, this);
    } else {
      this.#source.read(this);
    }
  }

  /** In a later job, as an error that follows it must be able to reach the branches first. */
  chunk(value: unknown): void {
    later(() => {
      const wantsMore = this.#wantsMore;
      wantsMore[0] = wantsMore[1] = false;
      if (this.#source instanceof ByteSource) {
        this.#share(value as View);
      } else {
        this.branches[0].enqueue(value);
        this.branches[1].enqueue(value);
      }
      this.#isReading = false;
      if (wantsMore[0] || wantsMore[1]) {
        this.#pull(wantsMore[0] ? 0 : 1);
      }
    });
  }

  #share(view: View): void {
    const owner = this.#lender ?? (this.#isCancelled[0] ? 1 : 0);
    const copy = this.#isCancelled[1 - owner] ? undefined : new Uint8Array(view.buffer, view.byteOffset, view.byteLength).slice();
    const branch = this.branches[owner] as ByteSource;
    if (this.#lender === undefined) {
      branch.enqueue(view);
    } else if (branch.fills.first) {
      branch.respond(view.byteLength, view);
    }
    if (copy) {
      this.branches[1 - owner].enqueue(copy);
    }
  }

  close(empty?: ArrayBufferView): void {
    shallowly(() => {
      this.#isReading = false;
      this.branches.forEach((branch) => branch.close());
      this.branches.forEach((branch, at) => {
        if (branch instanceof ByteSource && branch.fills.first && branch.state === "closed") {
          branch.respond(0, at === this.#lender ? (empty as View) : undefined);
        }
      });
      this.#settle();
    });
  }

  error(): void {
    this.#isReading = false;
  }

  #cancel(at: number, reason: unknown): Promise<undefined> {
    this.#isCancelled[at] = true;
    this.#reasons[at] = reason;
    if (this.#isCancelled[1 - at]) {
      this.#cancelled.resolve(this.#source.cancel([...this.#reasons]));
    }
    return this.#cancelled.promise;
  }

  /** A branch that was cancelled alone has waited for the stream's end. */
  #settle(): void {
    if (this.#isCancelled.includes(false)) {
      this.#cancelled.resolve(undefined);
    }
  }
}

export function tee(source: Source): Source[] {
  return new Tee(source).branches;
}
