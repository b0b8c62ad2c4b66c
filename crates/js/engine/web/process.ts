// `process.env`, where packages look for their settings, on the small `process` that bundlers give browsers.

import { isBuilding } from "./building.js";
import { native } from "./native.js";
import { ignore } from "./values.js";

const values: Record<string, string> = {};
/** The service has set or deleted these itself. */
const changed = new Set<string>();
/** What the build has looked for, and not found. `*` stands for all names. */
const missed = new Set<string>();
let isFilled = false;

function lookUp(name: string | symbol): void {
  if (!isBuilding) {
    fill();
  } else if (typeof name === "string" && !changed.has(name)) {
    missed.add(name);
  }
}

function fill(): void {
  if (!isFilled) {
    isFilled = true;
    for (const [name, value] of native.variables().filter(([it]) => !changed.has(it))) {
      store(name, value);
    }
  }
}

function store(name: string, value: unknown): boolean {
  return Reflect.defineProperty(values, name, { value: `${value}`, writable: true, enumerable: true, configurable: true });
}

function change(name: string | symbol, value: unknown): boolean {
  changed.add(`${name as string}`);
  return store(name as string, value);
}

const env = new Proxy(values, {
  get: (_, name) => (lookUp(name), Reflect.get(values, name)),
  has: (_, name) => (lookUp(name), name in values),
  getOwnPropertyDescriptor: (_, name) => (lookUp(name), Reflect.getOwnPropertyDescriptor(values, name)),
  ownKeys: () => (lookUp("*"), Reflect.ownKeys(values)),
  set: (_, name, value) => change(name, value),
  defineProperty: (_, name, { value }) => change(name, value),
  deleteProperty: (_, name) => (changed.add(String(name)), Reflect.deleteProperty(values, name)),
  preventExtensions: () => false,
});

export const process = {
  env,
  argv: [],
  browser: true,
  version: "",
  versions: {},
  cwd: () => "/",
  nextTick: (work: (...given: unknown[]) => void, ...given: unknown[]) => queueMicrotask(() => work(...given)),
  // No event of a process ever happens.
  on: ignore,
  once: ignore,
  off: ignore,
  removeListener: ignore,
};

/** For the build, which notes them in the component. */
export function printMissed(): void {
  missed.forEach((name) => native.print(false, name));
  missed.clear();
}
