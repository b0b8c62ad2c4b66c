// Cases for the engine's short ways, and for the edges at which each must take the general way.

import { below, either, maybe, pick, several, word } from "./dice.js";

/** Most are names that the engine has in its snapshot, as only those get shapes that last. */
const key = () => word("name value done get set message status body next size length toString own 0 7 4294967294 4294967295");

/** Several objects go through the same steps, so that later ones find the shapes of the first. */
export function shapes() {
  const literal = () => `{ ${several(0, 9, () => `${key()}: ${below(9)}`)} }`;
  const make = either(
    literal,
    literal,
    () => `Object.create(${either(literal, () => "null", () => "Error.prototype")})`,
    () => `({ __proto__: { set ${key()}(it) { seen.push(it) } } })`,
    () => `Object.create(Object.freeze(${literal()}))`,
    () => word("[] [1,2] (()=>1) /a/ Object('ab')"),
  );
  const change = () =>
    either(
      () => `it["${key()}"] = ${below(9)}`,
      () => `it.${word("name value done get status own")} = ${below(9)}`,
      () => `delete it["${key()}"]`,
      () => `Object.defineProperty(it, "${key()}", { ${word("value:1 value:2,enumerable:true get:()=>3,enumerable:true value:4,writable:true,configurable:true")} })`,
      () => `Object.${word("preventExtensions seal freeze keys keys")}(it)`,
      () => `Object.setPrototypeOf(it, ${literal()})`,
      () => `it = { ...it, ${key()}: 5 }`,
      () => `it[Symbol.iterator] = 6`,
    );
  const look = () =>
    either(
      () => `seen.push(it.${word("name value length size own")}, Object.keys(it))`,
      () => "for (const name in it) seen.push(name)",
      () => `for (const name in it) { seen.push(name); if (Object.getPrototypeOf(it) === Object.prototype) Reflect.deleteProperty(it, "${key()}") }`,
    );
  const step = () => `try { ${either(change, change, look)} } catch (error) { seen.push(error.name) }`;
  return `const seen = [], run = () => { let it = ${make}; ${several(1, 8, step, " ")} return it }; return [[run(), run(), run()].map((it) => Object.entries(it).map(show)), seen.map(show)]`;
}

/** As a value, and as what a branch depends on. */
export function tests() {
  const value = () => word(`0 -0 1 1.5 NaN 1n 2n**70n true false null undefined "" "1" "ab" joined long long+"" "é😀" Symbol.iterator same same [] Object.keys`);
  const test = either(
    () => `a ${word("=== !== == != < >=")} b`,
    () => `a ${word("=== == !=")} ${value()}`,
    () => `typeof a ${word("=== !=")} "${word("function undefined string object")}"`,
    () => word("!a a a&&b a??b"),
  );
  const values = `const same = {}, joined = ["a", "b"].join(""), long = "x".repeat(9000) + joined.repeat(400), all = [${several(4, 4, value)}]`;
  return `${values}; return all.flatMap((a) => all.map((b) => tried(() => { let turns = 0; do turns++; while (turns < 3 && (${test})); return [!!(${test}), ${test} ? 1 : 2, turns] })))`;
}

/** Strings that grow while others hold their earlier values. */
export function joins() {
  const part = () => either(() => word('"" "a" "é" "😀" 1 b a'), () => `"${pick(["x", "€"])}".repeat(${word("7 60 500 1100 5000")})`, () => "a.slice(1)");
  const step = () => either(() => `a += ${part()}`, () => `a = a + ${part()} + ${part()}`, () => `b = a + ${part()}`, () => "kept.push(a)", () => "keys[a] = a.length");
  const sum = "(it) => [...it].reduce((sum, char) => (sum * 31 + char.codePointAt(0)) % 1000003, it.length)";
  return `let a = "", b = "b"; const kept = [], keys = {}; ${several(2, 9, step, "; ")}; return [a, b, ...kept, ...Object.keys(keys)].map(${sum})`;
}

/** Loops over one character that must give some back, in texts with long runs. */
export function runs() {
  const loop = () => word(String.raw`a b k . \s \S \d \w [ab] [^a] [^] [b-é] é €`) + word("* * + + ? *? {2,}");
  const term = () => either(loop, loop, () => word(String.raw`a b 1 $ ^ \b \1`), () => `(${pick(["", "", "?:", "?=", "?!", "?<="])}${loop()}${maybe(`|${loop()}`)}${maybe("b")})`, () => `(${loop()}b)${word("* + ?")}`);
  const [source, flags] = [several(1, 2, () => several(1, 4, term, ""), "|"), [..."gimsyu"].map((it) => maybe(it, 4)).join("")];
  const text = () => JSON.stringify(several(0, 5, () => pick([..."aaabbAKK1 \né€"]).repeat(1 + below(4)), ""));
  const use = word("it.exec(text) it.test(text) it.test(text) text.match(it) text.replace(it,'<$&>')");
  return `const it = new RegExp(${JSON.stringify(source)}, "${flags}"); return [${several(3, 3, text)}].map((text) => show([${use}, it.lastIndex]))`;
}

/** Functions share their text with those around them. */
export function sources() {
  /** @type {(depth: number) => string} */
  const inner = (depth) => (depth ? `all.push(${outer(depth - 1)});` : `/* é${below(99)} */`);
  /** @type {(depth: number) => string} */
  const outer = (depth) => {
    const body = () => several(0, 2, () => inner(depth), " ");
    const member = () => either(() => `static a${below(3)}() { ${body()} }`, () => `static b${below(3)} = () => { ${body()} };`, () => `static { ${body()} }`);
    return either(
      () => `function () { ${body()} }`,
      () => `() => { ${body()} }`,
      () => `(it = ${depth ? outer(depth - 1) : 1}) => all.push(it)`,
      () => `class { ${several(0, 2, member, " ")} ${maybe("constructor() {}")} ${several(0, 2, member, " ")} }`,
    );
  };
  const script = JSON.stringify(`var all = []; ${several(1, 3, () => inner(3), " ")} all`);
  const visit = "texts.push(String(it)); tried(it); all.push(it.a0, it.a1, it.a2, it.b0, it.b1, it.b2)";
  return `const all = (0, eval)(${script}), texts = []; for (const it of all) if (typeof it === "function") { ${visit} } return texts`;
}
