const { AbortError } = require("internal/errors");

function after<T>(start: (done: Callback) => number, value: T, { signal }: Options = {}): Promise<T> {
  return new Promise((resolve, reject) => {
    const abort = () => (engine.clearTimeout(id), reject(new AbortError(undefined, { cause: signal.reason })));
    const id = start(() => (signal?.removeEventListener("abort", abort), resolve(value)));
    signal?.addEventListener("abort", abort);
    if (signal?.aborted) {
      abort();
    }
  });
}

const setTimeout = <T>(delay?: number, value?: T, options?: Options) => after((done) => engine.setTimeout(done, Math.max(1, delay || 1)), value, options);
const setImmediate = <T>(value?: T, options?: Options) => after(engine.setImmediate, value, options);

async function* setInterval<T>(delay?: number, value?: T, options?: Options): AsyncGenerator<T | undefined> {
  const period = Math.max(1, delay || 1);
  for (let due = engine.native.elapsed() + period; ; due += period) {
    yield await setTimeout(due - engine.native.elapsed(), value, options);
  }
}

export = {
  scheduler: { wait: (delay: number, options?: Options) => setTimeout(delay, undefined, options), yield: () => setImmediate() },
  setImmediate,
  setInterval,
  setTimeout,
};
