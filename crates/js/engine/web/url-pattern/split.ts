// Splits a pattern that is written as one URL into its components.

import { Component } from "./component.js";
import { type ComponentName, encoders, type Init, SPECIAL } from "./encode.js";
import { type Token, tokensOf } from "./tokens.js";

export function matchesSpecial(protocol: Component): boolean {
  return SPECIAL.keys().some((it) => protocol.regexp.test(it));
}

/** What a token may mean as punctuation of the URL. Inside braces it means nothing. */
function marksOf(tokens: Token[]): string[] {
  let depth = 0;
  return tokens.map(({ kind, value }, at) => {
    depth = Math.max(0, depth + Number(kind === "{") - Number(kind === "}"));
    const isSearch = kind === "?" && !["name", "regexp", "}", "*"].includes(tokens[at - 1]?.kind);
    return !depth && (isSearch || ["char", "escaped", "invalid"].includes(kind)) ? value : "";
  });
}

export function split(text: string): Init {
  const tokens = tokensOf(text);
  const [marks, last, init] = [marksOf(tokens), tokens.length - 1, {} as Init];
  let at = 0;

  function find(...wanted: string[]): number {
    const found = marks.findIndex((mark, place) => place >= at && wanted.includes(mark));
    return found < 0 ? last : found;
  }

  function take(name: ComponentName, skipped: number, end: number): void {
    init[name] = text.slice(tokens[at + skipped].start, tokens[end].start);
    at = end;
  }

  function takeAuthority(): void {
    const sign = find("@", "/", "?", "#");
    if (marks[sign] === "@") {
      take("username", 0, find(":", "@"));
      if (at < sign) {
        take("password", 1, sign);
      }
      at++;
    }
    let brackets = 0;
    const end = find("/", "?", "#");
    const colon = marks.slice(at, end).findIndex((mark) => !(brackets += Number(mark === "[") - Number(mark === "]")) && mark === ":");
    take("hostname", 0, colon < 0 ? end : at + colon);
    take("port", Number(at < end), end);
  }

  let [isSpecial, hasAuthority] = [false, false];
  if (find(":") < last) {
    take("protocol", 0, find(":"));
    isSpecial = matchesSpecial(new Component("protocol", init.protocol!, { encode: encoders.protocol }));
    const hasSlashes = marks[at + 1] === "/" && marks[at + 2] === "/";
    at += hasSlashes ? 3 : 1;
    hasAuthority = hasSlashes || isSpecial;
    Object.assign(init, { hostname: "", port: "" });
  }
  if (hasAuthority) {
    takeAuthority();
  }
  const isRelative = init.protocol === undefined;
  if (hasAuthority ? marks[at] === "/" : !isRelative || !["?", "#"].includes(marks[at])) {
    take("pathname", 0, find("?", "#"));
  } else if (hasAuthority && at < last) {
    init.pathname = isSpecial ? "/" : "";
  }
  if (marks[at] === "?") {
    take("search", 1, find("#"));
  }
  if (marks[at] === "#") {
    init.search ??= at ? "" : undefined;
    take("hash", 1, last);
  }
  return init;
}
