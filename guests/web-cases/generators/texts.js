// Texts for the engine's parsers: dates, regular expressions and JSON, whole or slightly wrong.

import { below, either, maybe, pick, several, word } from "./dice.js";

/** Now and then it drops, adds or replaces a character. */
function mistyped(/** @type {string} */ text, /** @type {string} */ marks) {
  const at = below(text.length + 1);
  return JSON.stringify(below(3) ? text : text.slice(0, at) + maybe(pick(marks)) + text.slice(at + below(2)));
}

/** @returns {string} */
export function dates() {
  const field = (/** @type {number} */ most) => (below(8) ? `${1 + below(most)}` : word("0 13 24 31 32 60 99")).padStart(below(6) ? 2 : 1, "0");
  const year = () => (below(4) ? `${1900 + below(200)}` : word("0000 0001 0031 0099 24 49 50 00 999 10000 +002024 -000001 +275760 -271821"));
  const [month, mark] = [() => word("Jan feb March MAY Sept. December Mai"), pick("---/. ")];
  const day = either(
    () => `${year()}-${field(12)}-${field(31)}`,
    () => [year(), field(12), field(31)].slice(0, 1 + below(4)).join(mark),
    () => [field(12), field(31), year()].slice(below(2) * below(3)).join(mark),
    () => `${maybe("Tue, ")}${[field(31), month(), year()].join(mark)}`,
    () => `${maybe("Friday ")}${month()} ${maybe(`${field(31)}${maybe(word(", , th"))} `)}${year()}`,
  );
  const time = `${field(23)}:${field(59)}${maybe(`:${field(59)}${maybe(word(".5 .050 .123456 .1234567891 ,5"))}`)}${maybe(maybe(" ") + word("AM pm"), 5)}`;
  const zone = maybe(" ", 3) + word("Z Z z UTC GMT EST PDT CET +01:00 -05:30 +0100 -08 +24:00 GMT+0200 GMT-5 UTC+05:45 (Berlin)");
  return `new Date(${mistyped(day + maybe(pick(["T", "T", "t", " ", " ", ", "]) + time) + maybe(zone), " 0-+:./TZx()\t")}).getTime()`;
}

/** @type {(depth: number) => string} */
function alternatives(depth) {
  const single = () => word(String.raw`a a b b c A k s é ß 😀 \u212a \d \w \W \s \S \p{Lu} \P{Ll} \n`);
  const atom = () => either(single, single, () => word(String.raw`. \1 \2`), () => `[${maybe("^")}${several(0, 3, () => either(single, () => word("a-c A-Z")), "")}]`, () => (depth ? `(${maybe("?:")}${alternatives(depth - 1)})` : "a"));
  const check = () => (depth && below(2) ? `(?${word("= ! <= <!")}${alternatives(depth - 1)})` : word(String.raw`^ $ \b \B`));
  const term = () => (below(5) ? atom() + maybe(word("* + ? {2} {0,2} {1,} {0}") + maybe("?", 3)) : check());
  return several(1, 2, () => several(0, 3, term, ""), "|");
}

/** @returns {string} */
export function patterns() {
  const [source, flags] = [alternatives(2), [..."dgimsyu"].map((it) => maybe(it, 3)).join("")];
  // Against the standard, Node lets these checks match inside an emoji.
  const emoji = flags.includes("u") && /!|\\B/.test(source) ? "" : "😀";
  const text = () => JSON.stringify(several(0, 7, () => pick([...`aaabbcAKſéÉ1 \n${emoji}`]), ""));
  const use = word('it.exec(text) text.match(it) text.split(it) text.search(it) text.replace(it,"<$1|$&>") text.replace(it,"")');
  return `const it = new RegExp(${JSON.stringify(source)}, "${flags}"); return [${several(3, 3, text)}].map((text) => show([${use}, it.lastIndex]))`;
}

/** @type {(depth: number) => string} */
function document(depth) {
  const text = () => `"${several(0, 2, () => word(String.raw`a 0 1 é 😀 \n \/ \u0041 \ud800 __proto__ 4294967295`), "")}"`;
  const nested = () => maybe(pick(" \n\t"), 4) + document(depth - 1);
  const scalar = () => word("true null 0 -0 -1 0.1 1E2 1e-400 1e400 2147483648 -2147483649 9007199254740993 1.0");
  return depth ? either(scalar, () => `[${several(0, 3, nested)}]`, () => `{${several(0, 3, () => `${text()}:${nested()}`)}}`) : either(text, scalar);
}

/** @returns {string} */
export function json() {
  const visitor = () => either(() => "null", () => `(key, it) => (seen.push(key), ${word('it it key==="a"?undefined:it it===0?[]:it')})`, () => '["a", 1, "0"]');
  return `const seen = [], it = JSON.parse(${mistyped(document(3), ',"0.e+-\\\t\v\u00a0/')}, ${visitor()}); return [show(it), JSON.stringify(it, ${visitor()}, ${word('0 2 12 "ab"')}), seen]`;
}

/** At, just above or just below the middle between two numbers. */
export function decimals() {
  const [odd, power] = [2n ** 53n + 2n * BigInt(below(2 ** 30)) + 1n, below(4) ? below(200) - 100 : below(2040) - 1075];
  const zeros = below(4) ? below(60) : 800;
  const digits = `${odd * BigInt(power < 0 ? 5 : 2) ** BigInt(Math.abs(power)) * 10n ** BigInt(zeros) + BigInt(below(3) - 1)}`;
  const point = below(digits.length);
  const text = `0${digits.slice(0, point)}.${digits.slice(point)}e${Math.min(power, 0) - zeros + digits.length - point}`;
  return `${word("Number parseFloat")}("${maybe("-")}${text}")`;
}
