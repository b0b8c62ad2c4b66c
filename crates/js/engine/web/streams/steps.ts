// What all streams share: ways to wait that make no promise unless a service asks for one, and a queue.

import { ignore } from "../values.js";

/** A service may replace these, and streams must not notice. */
const { then } = Promise.prototype;
export const resolved: (value?: unknown) => Promise<any> = Promise.resolve.bind(Promise);
export const rejected: (reason: unknown) => Promise<never> = Promise.reject.bind(Promise);
export const deferred: () => PromiseWithResolvers<any> = Promise.withResolvers.bind(Promise);
export const later: (job: () => void) => void = Reflect.get(globalThis, "queueMicrotask");

/** With Node's words and code, which packages match. */
export function invalidState(words: string): TypeError {
  return Object.assign(new TypeError(`Invalid state: ${words}`), { code: "ERR_INVALID_STATE" });
}

type Reaction = (value: any) => unknown;

export const after = then.call.bind(then) as (promise: Promise<unknown>, onValue?: Reaction, onError?: Reaction) => Promise<any>;

/** `result` is what a callback gave, which may be a promise. */
export function upon(result: unknown, onValue: () => void, onError: Reaction): void {
  if (result === undefined) {
    later(onValue);
  } else {
    after(resolved(result), onValue, onError);
  }
}

/** A promise takes two more jobs, as in the standard. At a stream's start and end, that decides which error counts. */
export function slowly(result: unknown): unknown {
  return result === undefined ? result : new Promise((resolve) => resolve(result));
}

const NESTING_MAX = 8;
let nesting = 0;

/** Streams that call each other in a long chain would run out of stack. So a step within eight others gets a job of its own. */
export function shallowly(step: (given: any) => unknown, given?: unknown): unknown {
  if (nesting === NESTING_MAX) {
    return after(resolved(), () => step(given));
  }
  nesting++;
  try {
    return step(given);
  } catch (error) {
    return rejected(error);
  } finally {
    nesting--;
  }
}

/** A promise that is made only once somebody asks for it. Nobody needs to handle its rejection. */
export class Outcome {
  state: "pending" | "resolved" | "rejected" = "pending";
  reason: unknown;
  shown: PromiseWithResolvers<undefined> | undefined;

  get promise(): Promise<undefined> {
    if (!this.shown) {
      after((this.shown = deferred()).promise, undefined, ignore);
      if (this.state === "resolved") {
        this.shown.resolve(undefined);
      } else if (this.state === "rejected") {
        this.shown.reject(this.reason);
      }
    }
    return this.shown.promise;
  }

  resolve(): void {
    this.state = "resolved";
    this.shown?.resolve(undefined);
  }

  /** If it has settled before, a new promise takes the old one's place. */
  reject(reason: unknown): void {
    if (this.state !== "pending") {
      this.shown = undefined;
    }
    this.state = "rejected";
    this.reason = reason;
    this.shown?.reject(reason);
  }

  renew(): void {
    this.state = "pending";
    this.shown = undefined;
  }
}

/** An item is in one queue at a time. */
export class Queue<Item extends { next: Item | undefined }> {
  first: Item | undefined;
  last: Item | undefined;

  push(item: Item): void {
    if (this.first) {
      this.last!.next = item;
    } else {
      this.first = item;
    }
    this.last = item;
  }

  shift(): Item {
    const item = this.first!;
    if ((this.first = item.next)) {
      item.next = undefined;
    } else {
      this.last = undefined;
    }
    return item;
  }

  /** `visit` finds it empty. */
  drain(visit: (item: Item) => void = ignore): void {
    let item = this.first;
    this.first = this.last = undefined;
    while (item) {
      const { next } = item;
      item.next = undefined;
      visit(item);
      item = next;
    }
  }
}
