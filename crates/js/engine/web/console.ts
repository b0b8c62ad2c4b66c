// `console`, which writes to the service's log. An object takes one line.

import { now } from "./clock.js";
import { located } from "./lines.js";
import { native } from "./native.js";

const DEPTH_MAX = 4;
const ITEMS_MAX = 100;
/** Any other iterator is the service's own code, which a log must not run. */
const LISTS = ["Map", "Set", "Headers", "URLSearchParams", "FormData"];

export function inspect(value: unknown, around: unknown[] = []): string {
  try {
    return inspectAny(value, around);
  } catch {
    // A proxy, or a getter of the service's own. A log must not fail the call.
    return "[Unreadable]";
  }
}

function inspectAny(value: unknown, around: unknown[]): string {
  switch (typeof value) {
    case "string":
      return around.length ? JSON.stringify(value) : value;
    case "bigint":
      return `${value}n`;
    case "function":
      return `[Function ${value.name || "(anonymous)"}]`;
    case "object":
      return value === null ? "null" : around.includes(value) ? "[Circular]" : inspectObject(value, [...around, value]);
    default:
      return String(value);
  }
}

function inspectObject(value: object, around: unknown[]): string {
  const kind = Object.getPrototypeOf(value)?.constructor?.name ?? "Object";
  if (around.length > DEPTH_MAX) {
    return `[${kind}]`;
  }
  const show = (inner: unknown) => inspect(inner, around);
  const showField = (field: PropertyDescriptor = {}) => (field.get ? "[Getter]" : show(field.value));
  const fields = () => Object.keys(value).map((name) => `${name}: ${showField(Object.getOwnPropertyDescriptor(value, name))}`);
  if (value instanceof Error) {
    const cause = "cause" in value ? `Caused by: ${show(value.cause)}` : "";
    return `${[`${value.name}: ${value.message}`, ...fields()].join(", ")}${callsOf(value)}\n${cause}`.trimEnd();
  }
  if (value instanceof RegExp || value instanceof Date || kind === "URL") {
    return String(value instanceof Date ? (value.toJSON() ?? value) : value);
  }
  const items = firstItems(value);
  if (items) {
    return `${kind === "Array" ? "" : `${kind} `}[${items.map((it, at) => (at < ITEMS_MAX ? show(it) : "…")).join(", ")}]`;
  }
  return `${kind === "Object" ? "" : `${kind} `}{${fields().join(", ")}}`;
}

function firstItems(value: object): unknown[] | undefined {
  const List = Array.isArray(value) || (ArrayBuffer.isView(value) && "length" in value) ? Array : LISTS.map((it) => Reflect.get(globalThis, it)).find((it) => it?.prototype?.isPrototypeOf(value));
  return List && Iterator.from(List.prototype[Symbol.iterator].call(value)).take(ITEMS_MAX + 1).toArray();
}

function format(given: unknown[]): string {
  const [first, ...rest] = given;
  if (typeof first !== "string" || !rest.length) {
    return given.map((it) => inspect(it)).join(" ");
  }
  const filled = first.replace(/%([%cdfijoOs])/g, (mark, kind) => {
    if (kind === "%" || !rest.length) {
      return kind === "%" ? kind : mark;
    }
    const value = rest.shift();
    return kind === "c" ? "" : inspect(kind === "i" ? Math.trunc(Number(value)) : "df".includes(kind) ? Number(value) : value);
  });
  return [filled, ...rest.map((it) => inspect(it))].join(" ");
}

const log = (...given: unknown[]) => native.print(false, located(format(given)).toWellFormed());
const error = (...given: unknown[]) => native.print(true, located(format(given)).toWellFormed());
const counts = new Map<string, number>();
const starts = new Map<string, number>();
const timeLog = (label = "default") => log(`${label}: ${(now() - (starts.get(label) ?? NaN)).toFixed(3)}ms`);

export const console = {
  ...Object.fromEntries(["debug", "dir", "group", "groupCollapsed", "info", "log", "table"].map((name) => [name, log])),
  error,
  warn: error,
  assert: (holds: unknown, ...given: unknown[]) => void (holds || error("Assertion failed", ...given)),
  trace: (...given: unknown[]) => error(`Trace: ${format(given)}${callsOf(new Error())}`),
  count: (label = "default") => log(`${label}: ${counts.set(label, (counts.get(label) ?? 0) + 1).get(label)}`),
  countReset: (label = "default") => void counts.delete(label),
  time: (label = "default") => void starts.set(label, now()),
  timeLog,
  timeEnd: timeLog,
  groupEnd() {},
};

/** Its stack without the heading, which lacks a name or a message that was set later. */
function callsOf(thrown: Error): string {
  return /\n +at [^]*/.exec(`${thrown.stack}`)?.[0] ?? "";
}
