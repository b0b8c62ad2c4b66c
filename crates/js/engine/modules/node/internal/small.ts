// The inner modules of Node's library that are thin layers over its C++. Whatever else it asks for is a stub.

const { Blob, File, ReadableStream, TextDecoder, TextEncoder, WritableStream, ignore, stub } = engine;

const MAKERS: Record<string, () => object> = {
  abort_controller: () => ({
    AbortController: engine.AbortController,
    AbortSignal: engine.AbortSignal,
    aborted: (signal: InstanceType<typeof engine.AbortSignal>) => new Promise<void>((resolve) => (signal.aborted ? resolve() : signal.addEventListener("abort", () => resolve()))),
  }),
  async_hooks: () => ({
    symbols: { async_id_symbol: Symbol("async_id"), owner_symbol: Symbol("owner") },
    defaultTriggerAsyncIdScope: (_: unknown, work: Callback, ...given: unknown[]) => work(...given),
  }),
  blob: () => ({ Blob }),
  "bootstrap/realm": () => ({ BuiltinModule: { exists: engine.native.has_packed } }),
  encoding: () => ({ TextDecoder, TextEncoder }),
  "errors/error_source": () => ({ getErrorSourceExpression: ignore }),
  event_target: () => ({
    isEventTarget: (value: unknown) => value instanceof engine.EventTarget,
    kResistStopPropagation: Symbol("resists"),
    kWeakHandler: Symbol("weak"),
  }),
  file: () => ({ File }),
  options: () => ({ getOptionValue: ignore }),
  "perf/observe": () => ({ hasObserver: () => false }),
  "process/task_queues": () => ({ queueMicrotask }),
  "process/warning": () => ({ emitWarningSync: (...given: unknown[]) => process.emitWarning?.(...given) }),
  // It only empties the cache of the `Date` header.
  timers: () => ({ setUnrefTimeout: (work: Callback) => queueMicrotask(work) }),
  "util/debuglog": () => ({ debuglog: () => Object.assign(() => {}, { enabled: false }) }),
  "v8/startup_snapshot": () => ({ namespace: { isBuildingSnapshot: () => false } }),
  "webstreams/queuingstrategies": () => globalThis,
  "webstreams/readablestream": () => ({ ReadableStream, isReadableStream: (value: unknown) => value instanceof ReadableStream }),
  "webstreams/writablestream": () => ({ WritableStream, isWritableStream: (value: unknown) => value instanceof WritableStream }),
};

export = (module: string): object => {
  const present = MAKERS[module.slice("internal/".length)]?.() ?? {};
  return new Proxy({}, { get: (_, name) => Reflect.get(present, name) ?? stub(`Node's ${String(name)}`) });
};
