// Reads options as ECMA-402 does. What cannot be honoured is a `RangeError`, and never ignored.

import { oneOf } from "../values.js";

export type Options = Record<string, any>;
export type Given = [locales?: unknown, options?: unknown];

export const STYLES = ["long", "short", "narrow"];
const NONE: Options = Object.freeze(Object.create(null));

export function unsupported(what: string): never {
  throw new RangeError(`this engine has no data for ${what}`);
}

/** The older classes take any value but `null` for an object. */
export function optionsOf(given: unknown, coerces = false): Options {
  if (given === null || (given !== undefined && !coerces && Object(given) !== given)) {
    throw new TypeError("the options must be an object");
  }
  return given === undefined ? NONE : Object(given);
}

export function choice(options: Options, name: string, allowed: string[]): string | undefined {
  const value = options[name];
  return value === undefined ? undefined : oneOf(`${value}`, allowed, RangeError);
}

export function flag(options: Options, name: string): boolean | undefined {
  const value = options[name];
  return value === undefined ? undefined : Boolean(value);
}

export function matching(options: Options, name: string, form = /^[a-z\d]{3,8}(-[a-z\d]{3,8})*$/i): string | undefined {
  const value = options[name];
  return value === undefined ? undefined : checked(name, `${value}`, form);
}

export function checked(name: string, text: string, form: RegExp): string {
  if (!form.test(text)) {
    throw new RangeError(`${text} is not a valid ${name}`);
  }
  return text;
}

export function count(name: string, value: any, least: number, most: number): number | undefined {
  if (value === undefined) {
    return undefined;
  }
  const number = +value;
  if (!(number >= least && number <= most)) {
    throw new RangeError(`${name} must be from ${least} to ${most}`);
  }
  return Math.floor(number);
}

export function required<T>(name: string, value: T | undefined): T {
  if (value === undefined) {
    throw new TypeError(`${name} is required`);
  }
  return value;
}

export function withoutUndefined(options: Options): Options {
  return Object.fromEntries(Object.entries(options).filter(([, value]) => value !== undefined));
}

/** Keeps a function from taking the name of what it is assigned to. */
export function unnamed<T>(action: T): T {
  return action;
}
