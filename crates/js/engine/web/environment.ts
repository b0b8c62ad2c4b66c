// The service's variables and secrets, wherever code looks for them, and which of them it has looked for before a call.

import { isBuilding } from "./building.js";
import { native } from "./native.js";

/** `*` stands for all names. */
const namesRead = new Set<string>();

/** An object that is filled with the settings when it is first read, apart from the names that the service has set or deleted. */
class Environment {
  #values: Record<string, unknown> = {};
  #changed = new Set<string | symbol>();
  #isFilled = false;
  view: Record<string, unknown>;

  constructor(convert: (value: unknown) => unknown) {
    const change = (name: string | symbol, value: unknown) => (this.#changed.add(name), this.#store(name, convert(value)));
    this.view = new Proxy(this.#values, {
      get: (_, name, receiver) => Reflect.get(this.read(name), name, receiver),
      has: (_, name) => name in this.read(name),
      getOwnPropertyDescriptor: (_, name) => Reflect.getOwnPropertyDescriptor(this.read(name), name),
      ownKeys: () => Reflect.ownKeys(this.read("*")),
      set: (_, name, value) => change(name, value),
      defineProperty: (values, name, given) =>
        "value" in given && given.configurable !== false ? change(name, given.value) : (this.#changed.add(name), Reflect.defineProperty(values, name, given)),
      deleteProperty: (values, name) => (this.#changed.add(name), Reflect.deleteProperty(values, name)),
      preventExtensions: () => !isBuilding && Reflect.preventExtensions(this.read("*")),
    });
  }

  read(name: string | symbol): Record<string, unknown> {
    if (isBuilding && typeof name === "string" && !this.#changed.has(name)) {
      namesRead.add(name);
    }
    if (!this.#isFilled) {
      this.#isFilled = true;
      native.variables().forEach(([it, value]) => this.#changed.has(it) || this.#store(it, value));
    }
    return this.#values;
  }

  /** A call fills it again, as a build's snapshot also serves revisions with other names. */
  forget(): void {
    this.#isFilled = false;
    Object.keys(this.#values).forEach((name) => this.#changed.has(name) || Reflect.deleteProperty(this.#values, name));
  }

  #store(name: string | symbol, value: unknown): boolean {
    return Reflect.defineProperty(this.#values, name, { value, writable: true, enumerable: true, configurable: true });
  }
}

const ofProcess = new Environment((value) => `${value}`);
const ofWorker = new Environment((value) => value);

/** `process.env` */
export const env = ofProcess.view;
/** `env` of `cloudflare:workers`. The service may add values of any type. */
export const bindings = ofWorker.view;

/** The settings are plain objects to a service, as in Node. */
export function isProxy(value: unknown): boolean {
  return native.is_proxy(value) && value !== env && value !== bindings;
}

/** The handler's second argument, which has the same values as `bindings`. A call gets them with no proxy. */
export function handlersEnv(): object {
  return isBuilding ? bindings : ofWorker.read("*");
}

export function printNamesRead(): void {
  namesRead.forEach((name) => native.print(false, name.includes("\n") ? "*" : name));
}

export function forgetSettings(): void {
  namesRead.clear();
  ofProcess.forget();
  ofWorker.forget();
}
