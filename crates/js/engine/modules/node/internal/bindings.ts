// What Node's library gets from C++ in Node. Whatever else it asks for is a stub.

const { ignore, isProxy, native, stub } = engine;

const lacking = (name: string, present: object) => new Proxy(present, { get: (_, key) => Reflect.get(present, key) ?? stub(`${name}.${String(key)}`) });
const systemErrors = () => new Map<number, [string, string]>(native.packed("fact:errors"));
const ONLY_ENUMERABLE = 2;
const privateSymbols: Record<string | symbol, symbol> = { untransferable_object_private_symbol: engine.UNTRANSFERABLE };

/** Only an object of the class passes that method's own check. */
function passes(method: (this: any, ...given: any[]) => unknown): (value: unknown) => boolean {
  return (value) => {
    try {
      return typeof value === "object" && (method.call(value), true);
    } catch {
      return false;
    }
  };
}

/** A thrown error is slow, so it tries only objects that are neither plain nor lists. */
function isOf(Class: { prototype: object }, name: string): (value: any) => boolean {
  const { get, value: method } = Object.getOwnPropertyDescriptor(Class.prototype, name)!;
  const check = passes(get ?? method);
  return (value) => typeof value === "object" && value !== null && !ArrayBuffer.isView(value) && !Array.isArray(value) && !isProxy(value) && Object.getPrototypeOf(value) !== Object.prototype && check(value);
}

const hasTag = (...tags: string[]) => (value: unknown) => !isProxy(value) && tags.includes(Object.prototype.toString.call(value).slice(8, -1));

function types(): object {
  const boxes = Object.fromEntries([BigInt, Boolean, Number, String, Symbol].map((it) => [`is${it.name}Object`, isOf(it, "valueOf")]));
  const buffers = { isArrayBuffer: isOf(ArrayBuffer, "byteLength"), isSharedArrayBuffer: isOf(SharedArrayBuffer, "byteLength") };
  return {
    ...boxes,
    ...buffers,
    isAnyArrayBuffer: (value: unknown) => buffers.isArrayBuffer(value) || buffers.isSharedArrayBuffer(value),
    isArgumentsObject: hasTag("Arguments"),
    isAsyncFunction: hasTag("AsyncFunction", "AsyncGeneratorFunction"),
    isBoxedPrimitive: (value: unknown) => Object.values(boxes).some((it) => it(value)),
    isDataView: (value: unknown) => ArrayBuffer.isView(value) && !Reflect.get(Uint8Array.prototype, Symbol.toStringTag, value),
    isDate: isOf(Date, "getTime"),
    isEventTarget: (value: unknown) => value instanceof engine.EventTarget,
    isExternal: () => false,
    isGeneratorFunction: hasTag("GeneratorFunction", "AsyncGeneratorFunction"),
    isGeneratorObject: hasTag("Generator", "AsyncGenerator"),
    isMap: isOf(Map, "size"),
    isMapIterator: hasTag("Map Iterator"),
    isModuleNamespaceObject: hasTag("Module"),
    isNativeError: Error.isError,
    isPromise: (value: unknown) => native.promise_state(value) !== undefined,
    isProxy,
    isRegExp: (value: unknown) => value !== RegExp.prototype && isRegExp(value),
    isSet: isOf(Set, "size"),
    isSetIterator: hasTag("Set Iterator"),
    isWeakMap: isOf(WeakMap, "has"),
    isWeakSet: isOf(WeakSet, "has"),
  };
}

const isRegExp = isOf(RegExp, "source");

function defineLazyProperties(target: object, module: string, names: string[], enumerable = true): void {
  for (const name of names) {
    const set = (value: unknown) => Object.defineProperty(target, name, { value, writable: true });
    Object.defineProperty(target, name, { enumerable, configurable: true, set, get: () => Reflect.get(set(require(module)[name]), name) });
  }
}

function getOwnNonIndexProperties(value: object, filter: number): PropertyKey[] {
  const isWanted = (key: PropertyKey) => filter !== ONLY_ENUMERABLE || Object.prototype.propertyIsEnumerable.call(value, key);
  return Reflect.ownKeys(value).filter((key) => (typeof key === "symbol" || `${Number(key) >>> 0}` !== key) && isWanted(key));
}

function getProxyDetails(value: unknown, isWhole = true): unknown {
  if (!isProxy(value)) {
    return undefined;
  }
  try {
    return isWhole ? native.proxy_parts(value) : native.proxy_parts(value)![0];
  } catch {
    return isWhole ? [null, null] : null;
  }
}

function formatUrl(href: string, hasFragment: boolean, isUnicode: boolean, hasSearch: boolean, hasAuth: boolean): string {
  const url = Object.assign(new engine.URL(href), hasFragment || { hash: "" }, hasSearch || { search: "" }, hasAuth || { username: "", password: "" });
  return isUnicode ? url.href.replace(url.hostname, require("punycode").toUnicode(url.hostname)) : url.href;
}

const MAKERS: Record<string, () => object> = {
  buffer: () => require("internal/buffer-binding"),
  config: () => ({ hasIntl: false }),
  // Only zlib needs its constants, which would otherwise take room in every service.
  constants: () => ({
    os: { signals: native.packed("fact:constants").os.signals },
    get zlib() {
      return native.packed("fact:constants").zlib;
    },
  }),
  diagnostics_channel: () => ({ subscribers: [], getOrCreateChannelIndex: ignore, linkNativeChannel: ignore }),
  encoding_binding: () => ({ toASCII: (name: string) => require("internal/url").domainToASCII(name) || (/\P{ASCII}/u.test(name) ? "" : name) }),
  errors: () => ({ triggerUncaughtException: engine.report }),
  http_parser: () => ({ methods: native.packed("fact:methods"), allMethods: native.packed("fact:methods") }),
  messaging: () => ({ DOMException }),
  string_decoder: () => require("internal/decoder-binding"),
  trace_events: () => ({ getCategoryEnabledBuffer: () => [0] }),
  types,
  url: () => ({ format: formatUrl }),
  url_pattern: () => ({ URLPattern: Reflect.get(globalThis, "URLPattern") }),
  util: () => ({
    constants: { ALL_PROPERTIES: 0, ONLY_ENUMERABLE, kPending: 0, kFulfilled: 1, kRejected: 2 },
    defineLazyProperties,
    getConstructorName: (value: object) => Object.prototype.toString.call(value).slice(8, -1),
    getOwnNonIndexProperties,
    getPromiseDetails: native.promise_state,
    getProxyDetails,
    // It decides only whether a deprecated function warns.
    isInsideNodeModules: () => true,
    // QuickJS does not show what an iterator or a weak collection holds.
    previewEntries: (_: unknown, isWithKind: boolean) => (isWithKind ? [[], false] : []),
    privateSymbols: new Proxy(privateSymbols, { get: (_, name) => (privateSymbols[name] ??= Symbol(String(name))) }),
  }),
  uv: () => ({ errmap: systemErrors(), getErrorMap: systemErrors, getErrorMessage: (code: number) => systemErrors().get(code)?.[1], UV_EOF: -4095 }),
  zlib: () => require("internal/zlib-binding"),
};

const made: Record<string, object> = {};

export = (name: string): object => (made[name] ??= lacking(name, MAKERS[name]?.() ?? {}));
