// Loads the modules of ../modules/pack.js. Whatever Node has and they lack is a stub, which throws by name.

import { native } from "./native.js";
import { process } from "./process.js";

/** A module asks for these only at their first use. Each call would then compile them anew. */
const LOADED_WITH: Record<string, string[]> = {
  assert: ["internal/util/comparisons"],
  stream: ["internal/webstreams/adapters", "internal/streams/duplexify", "internal/events/abort_listener", "async_hooks"],
  util: ["internal/util/comparisons"],
};

const loaded = new Map<string, { exports: any }>();
const completed = new Set<string>();
const primordials = {};
let engine: object;

export function startModules(shared: object): void {
  engine = shared;
  require("internal/per_context/primordials");
}

/** A class may extend it. */
export function stub(name: string): () => never {
  const fail = function (): never {
    throw Object.assign(new Error(`Torpor does not have ${name}`), { code: "ERR_METHOD_NOT_IMPLEMENTED" });
  };
  return Object.defineProperty(fail, "name", { value: name.split(".").at(-1) });
}

/** Node's functions for files and names fail through their promises or callbacks, and packages wait for that. */
function lacking(module: string, name: string): (...given: unknown[]) => unknown {
  const fail = stub(`${module}.${name}`);
  if (!/^node:(dns|fs)\b/.test(module) || /^[A-Z]|Sync$|^(create|get|set|watch|unwatch)/.test(name)) {
    return fail;
  }
  const later = async () => fail();
  const byCallback = (...given: any[]) => (typeof given.at(-1) === "function" ? void later().catch((error) => process.nextTick(given.at(-1), error)) : fail());
  return Object.defineProperty(module.includes("promises") ? later : byCallback, "name", { value: name });
}

function internalBinding(name: string): unknown {
  return require("internal/bindings")(name);
}

export function require(name: string): any {
  let module = loaded.get(name);
  if (!module) {
    const run = native.packed(name);
    loaded.set(name, (module = { exports: run || !name.startsWith("internal/") ? {} : require("internal/small")(name) }));
    run?.(module.exports, require, module, process, internalBinding, primordials, engine);
    complete(module.exports, native.packed(`shape:${name}`) ?? {}, `node:${name}`);
  }
  return module.exports;
}

function complete(exports: any, shape: Record<string, any>, path: string): object {
  for (const [name, value] of Object.entries(shape)) {
    if (typeof value === "object" && value) {
      complete(name in exports ? exports[name] : (exports[name] = {}), value, `${path}.${name}`);
    } else if (!(name in exports)) {
      exports[name] = value ?? lacking(path, name);
    }
  }
  return exports;
}

/** A module by the name that a service gives it, if there is one. With the first of Node's, `process` becomes Node's. */
export function builtin(specifier: string): any {
  const name = specifier.replace(/^node:/, "");
  if (/^(cloudflare|torpor):/.test(specifier)) {
    return native.has_packed(name) ? require(name) : undefined;
  }
  if (!completed.has(name)) {
    if (!native.has_packed(`shape:${name}`)) {
      return undefined;
    }
    completed.add(name);
    ["process", name, ...(LOADED_WITH[name] ?? [])].forEach(require);
  }
  return require(name);
}

/** The ES module for an import. */
export function moduleText(specifier: string): string {
  const exports = builtin(specifier);
  if (!exports) {
    const advice = /^(node|cloudflare|torpor):/.test(specifier) ? "Torpor has no such module" : "bundle it into the script";
    throw Object.assign(new Error(`cannot import ${specifier}: ${advice}`), { code: "ERR_MODULE_NOT_FOUND" });
  }
  const names = Object.keys(exports).filter((it) => it !== "default").map((it) => JSON.stringify(it));
  return `import { builtin } from "torpor:web@4";
    const all = builtin(${JSON.stringify(specifier)}), { ${names.map((it, at) => `${it}: _${at}`)} } = all;
    export { all as default, ${names.map((it, at) => `_${at} as ${it}`)} };`;
}
