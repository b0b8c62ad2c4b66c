// The tokens of a URL pattern's text.

/** A mark is its own kind. */
type Kind = "{" | "}" | "*" | "?" | "+" | "name" | "regexp" | "char" | "escaped" | "invalid" | "end";

export interface Token {
  kind: Kind;
  start: number;
  value: string;
}

const NAME = /:[$_\p{ID_Start}][$\u200c\u200d\p{ID_Continue}]*/uy;

/** The last one is an `end`. */
export function tokensOf(text: string): Token[] {
  const tokens: Token[] = [];
  for (let start = 0; start < text.length; ) {
    const [kind, value, length] = tokenAt(text, start);
    tokens.push({ kind, start, value });
    start += length;
  }
  return [...tokens, { kind: "end", start: text.length, value: "" }];
}

function tokenAt(text: string, start: number): [kind: Kind, value: string, length: number] {
  const characterAt = (at: number) => String.fromCodePoint(text.codePointAt(at)!);
  const first = characterAt(start);
  if (first === "\\" && start + 1 < text.length) {
    const escaped = characterAt(start + 1);
    return ["escaped", escaped, escaped.length + 1];
  }
  NAME.lastIndex = start;
  const name = first === ":" && NAME.exec(text)?.[0];
  if (name) {
    return ["name", name.slice(1), name.length];
  }
  const regexp = first === "(" && regexpAt(text, start + 1);
  if (regexp) {
    return ["regexp", regexp, regexp.length + 2];
  }
  return ["\\:(".includes(first) ? "invalid" : "{}*?+".includes(first) ? (first as Kind) : "char", first, first.length];
}

/** The text up to the closing parenthesis. It must be ASCII, and have no numbered group of its own. */
function regexpAt(text: string, start: number): string | undefined {
  let [at, depth] = [start, 1];
  for (; depth; at++) {
    if (at >= text.length || (text[at] === "(" && text[at + 1] !== "?")) {
      return undefined;
    }
    depth += Number(text[at] === "(") - Number(text[at] === ")");
    at += Number(text[at] === "\\");
  }
  const regexp = text.slice(start, at - 1);
  return /^\?|\P{ASCII}/u.test(regexp) ? undefined : regexp;
}
