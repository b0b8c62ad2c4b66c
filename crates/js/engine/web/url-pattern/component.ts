// The pattern for one component of a URL, such as its path.

import { type Token, tokensOf } from "./tokens.js";

const ANYTHING = ".*";
const NAME_GOES_ON = /^[$\u200c\u200d\p{ID_Continue}]/u;

export interface Syntax {
  /** Gives fixed text the form that it has in a URL. */
  encode(text: string): string;
  /** A group with no regular expression of its own ends there. */
  delimiter?: string;
  /** Before a group, it is optional or repeated with that group. */
  prefix?: string;
  ignoresCase?: boolean;
}

/** A group, or with no name the fixed text in `prefix`. */
interface Part {
  name: string;
  regexp: string;
  prefix: string;
  suffix: string;
  modifier: string;
}

export function escapePattern(text: string): string {
  return text.replace(/[+*?:{}()\\]/g, "\\$&");
}

function escapeRegExp(text: string): string {
  return text.replace(/[.+*?^${}()[\]|/\\]/g, "\\$&");
}

function segmentOf({ delimiter = "" }: Syntax): string {
  return `[^${escapeRegExp(delimiter)}]+?`;
}

export class Component {
  /** In its normal form. */
  readonly pattern: string;
  readonly hasRegExpGroups: boolean;
  readonly regexp: RegExp;
  readonly names: string[];

  constructor(name: string, text: string, syntax: Syntax) {
    try {
      const parts = partsOf(text, syntax);
      const groups = parts.filter((it) => it.name);
      this.names = groups.map((it) => it.name);
      if (new Set(this.names).size < groups.length) {
        throw new TypeError("two groups have the same name");
      }
      this.pattern = parts.map((part, at) => patternOf(part, parts[at - 1], parts[at + 1], syntax)).join("");
      this.hasRegExpGroups = groups.some((it) => it.regexp !== ANYTHING && it.regexp !== segmentOf(syntax));
      this.regexp = new RegExp(`^${parts.map(regexpOf).join("")}$`, syntax.ignoresCase ? "vi" : "v");
    } catch (cause) {
      throw new TypeError(`${JSON.stringify(text)} is no pattern for a ${name}: ${(cause as Error).message}`);
    }
  }
}

function partsOf(text: string, syntax: Syntax): Part[] {
  const [tokens, parts] = [tokensOf(text).reverse(), [] as Part[]];
  let [fixed, unnamed] = ["", 0];
  const encode = (plain: string) => plain && syntax.encode(plain);
  const take = (...kinds: Token["kind"][]) => (kinds.includes(tokens.at(-1)!.kind) ? tokens.pop()!.value : "");

  function takeText(): string {
    let taken = "";
    for (let next; (next = take("char", "escaped")); ) {
      taken += next;
    }
    return taken;
  }

  function takeGroup(): { name: string; regexp: string } | undefined {
    const name = take("name");
    const regexp = take("regexp") || (name ? segmentOf(syntax) : take("*") && ANYTHING);
    return regexp ? { name: name || `${unnamed++}`, regexp } : undefined;
  }

  function endFixed(modifier = ""): void {
    if (fixed) {
      parts.push({ name: "", regexp: "", prefix: encode(fixed), suffix: "", modifier });
    }
    fixed = "";
  }

  function add(prefix: string, group: ReturnType<typeof takeGroup>, suffix: string): void {
    const modifier = take("?", "+", "*");
    if (group || modifier) {
      endFixed();
    }
    if (group) {
      parts.push({ ...group, prefix: encode(prefix), suffix: encode(suffix), modifier });
    } else {
      fixed += prefix;
      if (modifier) {
        endFixed(modifier);
      }
    }
  }

  while (tokens.length > 1) {
    const char = take("char");
    const group = takeGroup();
    const plain = char === syntax.prefix && group ? "" : char || (group ? "" : take("escaped"));
    fixed += plain;
    if (group) {
      add(plain ? "" : char, group, "");
    } else if (!plain) {
      const [opens, prefix, inner, suffix] = [take("{"), takeText(), takeGroup(), takeText()];
      if (!opens || !take("}")) {
        throw new TypeError("a mark is out of place");
      }
      add(prefix, inner, suffix);
    }
  }
  endFixed();
  return parts;
}

function regexpOf({ name, regexp, modifier, ...around }: Part): string {
  const [prefix, suffix] = [escapeRegExp(around.prefix), escapeRegExp(around.suffix)];
  if (!name) {
    return modifier ? `(?:${prefix})${modifier}` : prefix;
  }
  if (modifier === "" || modifier === "?") {
    return prefix || suffix ? `(?:${prefix}(${regexp})${suffix})${modifier}` : `(${regexp})${modifier}`;
  }
  const repeated = `(?:${prefix}((?:${regexp})(?:${suffix}${prefix}(?:${regexp}))*)${suffix})${modifier === "*" ? "?" : ""}`;
  return prefix || suffix ? repeated : `((?:${regexp})${modifier})`;
}

function patternOf({ name, regexp, prefix, suffix, modifier }: Part, before: Part | undefined, after: Part | undefined, syntax: Syntax): string {
  if (!name) {
    return modifier ? `{${escapePattern(prefix)}}${modifier}` : escapePattern(prefix);
  }
  const isNumber = (it: string) => /^\d/.test(it);
  const isOnlyName = !isNumber(name) && regexp === segmentOf(syntax);
  const runsOn = after && (after.name ? isNumber(after.name) && !after.prefix && !after.suffix : NAME_GOES_ON.test(after.prefix));
  const wouldTakePrefix = !prefix && before?.name === "" && syntax.prefix && before.prefix.endsWith(syntax.prefix);
  const needsBraces = suffix || (prefix && prefix !== syntax.prefix) || (isOnlyName && !modifier && runsOn) || wouldTakePrefix;
  const isAsterisk = isNumber(name) && regexp === ANYTHING && (!before?.name || before.modifier || needsBraces || prefix);
  const group = isOnlyName ? `:${name}${NAME_GOES_ON.test(suffix) ? "\\" : ""}` : isAsterisk ? "*" : `${isNumber(name) ? "" : `:${name}`}(${regexp})`;
  const whole = escapePattern(prefix) + group + escapePattern(suffix);
  return (needsBraces ? `{${whole}}` : whole) + modifier;
}
