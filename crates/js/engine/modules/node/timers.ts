// Timers as objects. Only the response and its `waitUntil` keep a call alive, so `unref` changes nothing.

const { validateFunction } = require("internal/validators");

class Timeout {
  #id = 0;
  #hasRef = true;
  #start: (() => number) | undefined;

  constructor(start: (work: Callback, delay: unknown) => number, work: Callback, delay: unknown, given: unknown[]) {
    validateFunction(work, "callback");
    // A refresh keeps the stores of `AsyncLocalStorage` that the timer was made with.
    const context = engine.native.async_context();
    this.#start = () => start(() => (engine.native.set_async_context(context), work.apply(this, given)), delay);
    this.refresh();
  }

  refresh(): this {
    engine.clearTimeout(this.#id);
    this.#id = this.#start?.() ?? this.#id;
    return this;
  }

  close(): this {
    this.#start = undefined;
    return this.refresh();
  }

  hasRef(): boolean {
    return this.#hasRef;
  }

  ref(): this {
    this.#hasRef = true;
    return this;
  }

  unref(): this {
    this.#hasRef = false;
    return this;
  }

  [Symbol.toPrimitive](): number {
    return this.#id;
  }

  [Symbol.dispose](): void {
    this.close();
  }
}

/** As in Node, a delay is at least a millisecond. */
const atLeastOne = (delay: unknown) => Math.max(1, Number(delay) || 1);
const setTimeout = (work: Callback, delay?: unknown, ...given: unknown[]) => new Timeout(engine.setTimeout, work, atLeastOne(delay), given);
const setInterval = (work: Callback, delay?: unknown, ...given: unknown[]) => new Timeout(engine.setInterval, work, atLeastOne(delay), given);
const setImmediate = (work: Callback, ...given: unknown[]) => new Timeout((it) => engine.setImmediate(it), work, 0, given);
const clearTimeout = (timer: unknown) => void (timer instanceof Timeout ? timer.close() : engine.clearTimeout(timer));

for (const start of [setTimeout, setImmediate]) {
  Object.defineProperty(start, Symbol.for("nodejs.util.promisify.custom"), { enumerable: true, get: () => require("timers/promises")[start.name] });
}

export = {
  clearImmediate: clearTimeout,
  clearInterval: clearTimeout,
  clearTimeout,
  setImmediate,
  setInterval,
  setTimeout,
  get promises() {
    return require("timers/promises");
  },
};
