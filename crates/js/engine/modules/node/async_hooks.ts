// `AsyncLocalStorage`. The engine carries one value through promises, ticks and timers: a map from each storage to its store.

const { async_context: current, set_async_context: enter } = engine.native;

function within<T>(context: unknown, work: (...given: any[]) => T, self: unknown, given: unknown[]): T {
  const outer = current();
  enter(context);
  try {
    return Reflect.apply(work, self, given);
  } finally {
    enter(outer);
  }
}

class AsyncResource {
  #context = current();

  constructor(type: string) {
    require("internal/validators").validateString(type, "type");
  }

  static bind(work: Callback, type?: string, self?: unknown): Callback {
    return new AsyncResource(type ?? "bound").bind(work, self);
  }

  bind(work: Callback, self?: unknown): Callback {
    require("internal/validators").validateFunction(work, "fn");
    const context = this.#context;
    const bound = function (this: unknown, ...given: unknown[]) {
      return within(context, work, self === undefined ? this : self, given);
    };
    return Object.defineProperty(bound, "length", { value: work.length });
  }

  runInAsyncScope<T>(work: (...given: any[]) => T, self?: unknown, ...given: unknown[]): T {
    return within(this.#context, work, self, given);
  }

  /** It would only tell hooks, and `createHook` is a stub. */
  emitDestroy(): this {
    return this;
  }
}

engine.define(AsyncResource.prototype, { asyncId: engine.stub("AsyncResource.asyncId"), triggerAsyncId: engine.stub("AsyncResource.triggerAsyncId") });

class AsyncLocalStorage {
  #defaultValue: unknown;
  #name: string;

  constructor({ defaultValue, name = "" }: Options = {}) {
    this.#defaultValue = defaultValue;
    this.#name = `${name}`;
  }

  static bind(work: Callback): Callback {
    return AsyncResource.bind(work);
  }

  static snapshot(): Callback {
    return AsyncResource.bind((work, ...given) => work(...given));
  }

  get name(): string {
    return this.#name;
  }

  getStore(): unknown {
    const stores = current();
    if (stores?.has(this)) {
      return stores.get(this);
    }
    return this.#defaultValue;
  }

  run<T>(store: unknown, work: (...given: any[]) => T, ...given: unknown[]): T {
    const outer = this.getStore();
    if (Object.is(outer, store)) {
      return work(...given);
    }
    this.enterWith(store);
    try {
      return work(...given);
    } finally {
      this.enterWith(outer);
    }
  }

  exit<T>(work: (...given: any[]) => T, ...given: unknown[]): T {
    return this.run(undefined, work, ...given);
  }

  enterWith(store: unknown): void {
    enter(new Map(current()).set(this, store));
  }

  disable(): void {
    current()?.delete(this);
  }
}

export = { AsyncLocalStorage, AsyncResource };
