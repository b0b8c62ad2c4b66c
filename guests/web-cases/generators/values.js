// Operators and the language's own functions, on values at the edges of how an engine may hold them.

import { below, either, maybe, pick, several, word } from "./dice.js";

const small = () => `${below(12) - 3}`;
const digits = (/** @type {number} */ most) => `${1 + below(9)}${several(0, most, () => pick("0012345678999"), "")}`;
const power = () => word("7 8 15 16 30 31 32 33 52 53 54 62 63 64 65 96 127 128 1023 1024");

const number = () =>
  either(
    small,
    () => word("0 -0 NaN Infinity -Infinity 0.5 -0.5 1.5 2.5 -2.5 1e21 1e-7 5e-324 0.49999999999999994 1.005 Number.MAX_VALUE (0.5+0.5)"),
    () => `${maybe("-")}(2 ** ${power()} ${word("+ -")} ${word("0 1 0.5")})`,
    () => `${maybe("-")}${digits(8)}.${digits(8)}${maybe(`e${below(60) - 30}`)}`,
  );

const bigint = () => either(() => `${small()}n`, () => `${maybe("-")}${digits(45)}n`, () => `${maybe("-")}(2n ** ${power()}n ${word("+ -")} ${below(2)}n)`);
const letters = () => JSON.stringify(several(0, 5, () => pick([..."aabAB01 ,.-$&%éßİΣς€😀\n\0\ufeff", "\ud800", "%C3%A9", "$1", "$`"]), ""));

const string = () =>
  either(
    letters,
    letters,
    () => `"${maybe(" ", 5)}${maybe(word("+ -"))}${either(() => word("0x1f 0b11 0o7 0 00 1_0 Infinity . 0x 1n 4294967295 2147483648"), () => `${maybe(digits(22))}${maybe(".")}${maybe(digits(22))}${maybe(word("e e1 E+2 e-330 e400"))}`)}${maybe(" ", 5)}"`,
    // Engines hold a joined string and a part of a string in forms of their own.
    () => `(${word('"a".repeat(600)+"b" "a"+"a".repeat(599).concat("b") "a".repeat(600).concat("b") "€".padEnd(9000,"a").concat("b").slice(-601) "0".repeat(600)+"1" "ab".repeat(900).slice(3,-2)')})`,
  );

const primitive = () => either(number, number, bigint, string, string, () => word("undefined null true false"));
const view = () => `new ${word("Int8 Uint8 Uint8Clamped Int16 Uint16 Int32 Uint32 Float32 Float64")}Array([${several(0, 6, number)}])${maybe(".subarray(1, 4)")}`;
const typed = () => either(view, view, () => `new Big${word("Int Uint")}64Array([${several(0, 4, bigint)}])`);
const date = () => `new Date(${either(number, () => `${maybe("-")}${digits(15)}`, () => `${1890 + below(200)}, ${several(1, 6, () => `${below(70) - 5}`)}`)})`;
const regExp = () => `/${word(String.raw`a (?:) (a)|b . \w+ (?<n>.)\1? [^a]* \b $`)}/${maybe(word("g gu y gi d gy"))}`;
const set = () => `new Set([${several(0, 5, () => either(small, primitive))}])`;
const map = () => `new Map([${several(0, 4, () => `[${either(small, primitive)}, ${small()}]`)}])`;
const key = () => word('a b 0 1 10 "-1" "01" 2147483648 4294967294 4294967295 1e21');
const object = () => `({ ${several(0, 4, () => `${key()}: ${primitive()}, `, "")}${maybe(`length: ${small()}`)} })`;

/** @type {() => string} */
const array = () => either(() => `[${several(0, 6, () => either(small, small, primitive, () => "", () => `[${small()}, [${small()}]]`))}]`, () => `${maybe("Object.freeze", 5)}([${several(0, 8, small)}])`);
const callback = () => `(...all) => (seen.push(show(all.slice(0, 2))), ${word("all[0] all[1] all[0]>1 seen.length%2 seen.length<9&&[all[0],1] undefined")})`;
const value = () => either(primitive, primitive, primitive, small, small, () => either(array, object, typed, date, regExp, set, map, () => `Object(${primitive()})`));

/** @returns {string} */
export function operators() {
  const operand = pick([value, bigint, number, string, () => either(number, bigint), () => either(string, bigint)]);
  const uses = "x+y x-y x*y x/y x%y x&y x|y x^y x<y x<=y x>y x>=y x==y x===y x>>>y x<<s x>>s -x ~x +x ++x x-- Object.is(x,y) [x].includes(y) [x].indexOf(y) new/**/Set([x,y]).size Number(x).toString(7) Number(x).toString(36) Number(x).toPrecision(17) Number(x).toFixed(2) BigInt(x) String(x) ({[x]:1})[y]";
  const shift = `typeof x === "bigint" ? ${below(300) - 150}n : y`;
  return `[${uses.split(" ").map((it) => `(x, y, s = ${shift}) => ${it}`)}].map((use) => tried(() => use(${operand()}, ${operand()})))`;
}

/** What differs between runs, machines or versions of Node, or may be inexact by the standard. */
const LEFT_OUT = /^(constructor|__.*|now|random|fromAsync|[gs]etPrototypeOf|toLocale.*|localeCompare|a?(sin|cos|tan)[h2]?|exp(m1)?|log\w*|pow|cbrt|hypot|compile)$/;

/** @type {(owner: object) => string} */
function method(owner) {
  const found = Object.entries(Object.getOwnPropertyDescriptors(owner)).filter(([name, it]) => typeof it.value === "function" && !LEFT_OUT.test(name));
  return pick(found.map(([name]) => name).sort());
}

/** @type {[Function, () => string][]} */
const KINDS = [
  [Array, array],
  [Array, () => either(object, letters, typed)],
  [String, string],
  [String, string],
  [Number, number],
  [BigInt, bigint],
  [Date, date],
  [RegExp, regExp],
  [Set, set],
  [Map, map],
  [Object.getPrototypeOf(Int8Array), typed],
  [DataView, () => "new DataView(Uint8Array.from({ length: 16 }, (_, at) => at * 37).buffer, 2)"],
  [ArrayBuffer, () => `new ArrayBuffer(4${maybe(", { maxByteLength: 8 }")})`],
];

/** @returns {string} */
export function functions() {
  const [[Kind, receiver], owner] = [pick(KINDS), word("Array BigInt Date JSON Math Math Number Object Object Reflect String")];
  const own = () => `${Kind.name.replace("Typed", "Int8")}.prototype.${method(Kind.prototype)}.call(it, `;
  const called = either(
    own,
    own,
    () => `${owner}.${method(Reflect.get(globalThis, owner))}(${maybe("it, ")}`,
    () => `${word("parseInt parseFloat encodeURI encodeURIComponent decodeURI decodeURIComponent escape unescape JSON.stringify BigInt.asIntN BigInt.asUintN")}(`,
  );
  // A large count would exhaust the memory, and the order of a sort's comparisons is free.
  const argument = /repeat|pad|transfer|intN/i.test(called) ? () => either(small, letters, () => `${below(140)}`, bigint) : /sort/i.test(called) ? () => "() => 0" : () => either(value, value, small, callback);
  return `const seen = [], it = ${receiver()}; return [tried(() => ${called}${several(0, 3, argument)})), show(it), tried(() => structuredClone(it)), seen]`;
}

/** @returns {string} Comparisons as people write them, of which some never give 0. */
export function sorts() {
  const compare = word("x.key-y.key x.key>y.key?1:-1 x.key<y.key?-1:1 x.key<y.key?1:-1 x.key>y.key -1 1");
  return `[${several(0, 150, small)}].map((key, at) => ({ key, at })).sort((x, y) => ${compare}).map((it) => it.at)`;
}

/** @returns {string} A long run of changes to one array, object, map or set, partly while it is walked. */
export function collections() {
  const index = () => either(() => `${below(8)}`, () => `${below(60)}`, () => `${below(3000)}`);
  const many = (/** @type {string} */ step) => `for (let at = ${below(20)}; at < ${below(200)}; at += ${1 + below(4)}) ${step}`;
  const lock = () => (below(8) ? "0" : `Object.${word("seal freeze preventExtensions")}(it)`);
  const define = () => `Object.defineProperty(it, ${index()}, { value: 7, ${several(0, 3, () => `${word("writable enumerable configurable")}: ${word("true true false")}`)} })`;
  const shared = [() => `it[${index()}] = ${small()}`, () => `delete it[${index()}]`, () => many(`it[at * ${word("1 1 7 50")}] = at`), () => many("delete it[at]"), () => maybe(define(), 4), lock];
  const ofArray = () =>
    either(
      ...shared,
      () => `it.length = ${index()}`,
      () => `seen.push(show(it.${word("push pop shift unshift splice reverse sort fill copyWithin indexOf lastIndexOf includes at")}(${several(0, 3, small)})))`,
      () => `it = it.${word("slice concat flat toSpliced toReversed with")}(${several(0, 2, small)})`,
    );
  const ofObject = () => either(...shared, () => many('it["k" + at] = at'), () => many('delete it["k" + at]'), () => `it = { ${key()}: 1, ...it, ${key()}: 2 }`, () => "it = JSON.parse(JSON.stringify(it))");
  const ofKeys = (/** @type {string} */ add) => () => either(() => many(`it.${word(`${add} delete`)}(${word('at at/2 "k"+at BigInt(at)<<30n')}, at)`), () => `seen.push(it.${word(`${add} delete has`)}(${primitive()}) === true)`, () => maybe("it.clear()", 3));
  const [start, change] = pick([["[1, 2, 3]", ofArray], ["Array(5)", ofArray], ["{}", ofObject], ["new Map()", ofKeys("set")], /** @type {[string, () => string]} */ (["new Set()", ofKeys("add")])]);
  const walk = () => `let left = 30; for (const entry of it) { seen.push(show(entry)); if (!left--) break; ${change()} }`;
  return `const seen = []; let it = ${start}; ${several(2, 12, () => `seen.push(tried(() => { ${below(6) ? change() : walk()} }));`, " ")} return [show(it), seen]`;
}
