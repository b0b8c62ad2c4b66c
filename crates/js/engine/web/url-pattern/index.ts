// `URLPattern`.

import { URL } from "../urls.js";
import { textOf } from "../values.js";
import { Component, escapePattern, type Syntax } from "./component.js";
import { type ComponentName, COMPONENTS, encodeIpv6, encodeOpaquePath, encoders, type Init, SPECIAL } from "./encode.js";
import { matchesSpecial, split } from "./split.js";

type Input = string | Init;
type Texts = Record<ComponentName, string>;

/** Each comes from the base only if neither it nor one before it is given. */
const INHERITED = ["protocol", "hostname", "port", "pathname", "search", "hash"] as const;
const INHERITED_USER = ["protocol", "hostname", "port", "username", "password"] as const;

function inputOf(given: unknown): Input {
  if (given !== null && given !== undefined && Object(given) !== given) {
    return textOf(given);
  }
  const members = ["baseURL", ...COMPONENTS].map((name) => [name, Reflect.get(given ?? {}, name)]);
  return Object.fromEntries(members.flatMap(([name, value]) => (value === undefined ? [] : [[name, textOf(value)]])));
}

function inputsOf(given: unknown, base: unknown): [Input, string?] {
  const input = inputOf(given);
  if (base !== undefined && typeof input !== "string") {
    throw new TypeError("only a string takes a base URL as a second argument");
  }
  return base === undefined ? [input] : [input, textOf(base)];
}

function textsOf({ protocol, username, password, hostname, port, pathname, search, hash }: URL): Texts {
  return { protocol: protocol.slice(0, -1), username, password, hostname, port, pathname, search: search.slice(1), hash: hash.slice(1) };
}

/** Fills in what the base gives. What is no pattern is also encoded. */
function resolved(init: Init, isPattern: boolean): Init {
  const own = { ...init, protocol: init.protocol?.replace(/:$/, ""), search: init.search?.replace(/^\?/, ""), hash: init.hash?.replace(/^#/, "") };
  const result: Init = {};
  if (init.baseURL !== undefined) {
    const base = textsOf(new URL(init.baseURL));
    const escape = isPattern ? escapePattern : String;
    for (const names of isPattern ? [INHERITED] : [INHERITED, INHERITED_USER]) {
      for (let at = 0; at < names.length && init[names[at]] === undefined; at++) {
        result[names[at]] = escape(base[names[at]]);
      }
    }
    if (own.pathname !== undefined && base.pathname.startsWith("/") && !(isPattern ? /^[\\{]?\// : /^\//).test(own.pathname)) {
      own.pathname = escape(base.pathname.slice(0, base.pathname.lastIndexOf("/") + 1)) + own.pathname;
    }
  }
  for (const name of COMPONENTS) {
    const isOpaque = name === "pathname" && result.protocol && !SPECIAL.has(result.protocol);
    result[name] = own[name] && !isPattern ? (isOpaque ? encodeOpaquePath : encoders[name])(own[name]) : (own[name] ?? result[name]);
  }
  const isUsualPort = /^\d+$/.test(result.port ?? "") && `${Number(result.port)}` === SPECIAL.get(result.protocol ?? "");
  return isUsualPort ? { ...result, port: "" } : result;
}

/** Gives nothing for what is no URL, as no pattern matches that. */
function subjectOf([input, base]: [Input, string?]): Init | undefined {
  try {
    return typeof input === "string" ? textsOf(new URL(input, base)) : resolved(input, false);
  } catch {
    return undefined;
  }
}

export class URLPattern {
  #components = {} as Record<ComponentName, Component>;

  static {
    for (const name of COMPONENTS) {
      Object.defineProperty(this.prototype, name, {
        configurable: true,
        enumerable: true,
        get(this: URLPattern) {
          return this.#components[name].pattern;
        },
      });
    }
  }

  constructor(given: unknown = {}, second?: unknown, third?: unknown) {
    const hasBase = third !== undefined || (second !== undefined && typeof second !== "object");
    const [input, baseURL] = inputsOf(given, hasBase ? `${second}` : undefined);
    const ignoresCase = Boolean(Reflect.get((hasBase ? third : second) ?? {}, "ignoreCase"));
    const init = typeof input === "string" ? { ...split(input), baseURL } : input;
    if (typeof input === "string" && (init.protocol ?? baseURL) === undefined) {
      throw new TypeError("a pattern with no protocol needs a base URL");
    }
    const texts = resolved(init, true);
    for (const name of COMPONENTS) {
      const text = texts[name] ?? "*";
      this.#components[name] = new Component(name, text, this.#syntaxOf(name, text, ignoresCase));
    }
  }

  #syntaxOf(name: ComponentName, text: string, ignoresCase: boolean): Syntax {
    const encode = encoders[name];
    switch (name) {
      case "hostname":
        return { encode: /^(\[.|[{\\]\[)/s.test(text) ? encodeIpv6 : encode, delimiter: "." };
      case "pathname":
        return matchesSpecial(this.#components.protocol) ? { encode, delimiter: "/", prefix: "/", ignoresCase } : { encode: encodeOpaquePath, ignoresCase };
      default:
        return { encode, ignoresCase: ignoresCase && (name === "search" || name === "hash") };
    }
  }

  get hasRegExpGroups(): boolean {
    return COMPONENTS.some((name) => this.#components[name].hasRegExpGroups);
  }

  test(given: unknown = {}, base?: unknown): boolean {
    const subject = subjectOf(inputsOf(given, base));
    return subject !== undefined && COMPONENTS.every((name) => this.#components[name].regexp.test(subject[name] ?? ""));
  }

  exec(given: unknown = {}, base?: unknown): object | null {
    const inputs = inputsOf(given, base);
    const [subject, result] = [subjectOf(inputs), { inputs } as Record<string, unknown>];
    for (const name of COMPONENTS) {
      const [{ regexp, names }, input] = [this.#components[name], subject?.[name] ?? ""];
      const match = subject && regexp.exec(input);
      if (!match) {
        return null;
      }
      result[name] = { input, groups: Object.fromEntries(names.map((group, at) => [group, match[at + 1]])) };
    }
    return result;
  }
}
