// Programs that mix scopes, closures, loops, exceptions, generators and classes. Each answers with all that it has logged.

import { below, either, maybe, pick, several, word } from "./dice.js";

/** @typedef {{ depth: number, awaits: boolean, yields: boolean, jumps: string[] }} Place */

const PRELUDE = `const log = [], kept = []; let fuel = 60, turns = 0, count = 0, a = 1, b = "b", c = [3, 4], d = { x: 5 };
const L = (it) => (log.push(turns, show(it)), it), K = (it) => (kept.push(it), 0), N = () => ++count, F = () => fuel-- > 0, E = (it) => it instanceof Error ? "error" : it;
const R = () => { for (const it of kept.slice(-20)) try { L(it()) } catch (error) { L(E(error)) } }, T = () => { if (N() % 2) throw count };
const V = (it) => ({ valueOf: () => L(it), toString: () => L("s" + it) }), tag = (parts, ...rest) => [parts.raw, rest];
const O = { x: 1, get y() { return L("get") }, set y(it) { L(it) }, f(...rest) { return [this === O, rest] } };
const P = new Proxy({ x: 2 }, Object.fromEntries(["get", "set", "has", "deleteProperty"].map((name) => [name, (...rest) => (L(name), Reflect[name](...rest))])));
const I = (key, fault, left = 3) => ({ [Symbol[key]]() { return this }, next() { L("next"); if (fault === left) throw "next"; return { done: !left--, value: N() } }, return() { L("return"); if (fault === 4) throw "return"; return fault === 5 ? 1 : {} } });
function* G() { try { L(yield N()); L(yield [N(), N()]); yield N() } finally { L("end") } }
async function* A() { try { yield N(); yield [N()]; T(); yield N() } finally { await 0; L("end") } }
const counted = (async () => { while (++turns < 300) await 0 })();`.replaceAll("\n", " ");

const name = () => word("a b c d");
const literal = () => word(`0 1 2 -1 1.5 -0 NaN 2147483647 "" "x" "1" null undefined true false [] [1,2] ({}) ({x:1}) N() N() N() V(1) V(2)`);
const inner = (/** @type {Place} */ at, /** @type {string[]} */ ...jumps) => ({ ...at, depth: at.depth - 1, jumps: [...at.jumps, ...jumps] });
const plain = (/** @type {Place} */ at) => ({ depth: at.depth - 1, awaits: false, yields: false, jumps: [] });
const iterable = () => either(() => "[N(), N(), N()]", () => "[[1, 2], [], [3]]", () => "G()", () => `I("iterator", ${below(9)})`, () => `[${name()}, K(() => ${name()})]`);
// Against the standard, Node closes a plain iterator whose `next` throws under `for await`.
const asyncIterable = () => either(() => word("A() A() G() [N(),N()]"), () => `I("iterator", ${4 + below(5)})`, () => `I("asyncIterator", ${below(9)})`);

/** @type {(at: Place) => string} */
const target = (at) => either(name, name, name, () => word("O.x O.y P.x O.z"), () => `O[L(String(${expression(inner(at))}))]`);

/** @type {(at: Place, first: string, second: string) => string} */
function pattern(at, first, second) {
  const fallback = () => maybe(` = ${expression(inner(at))}`);
  const last = () => either(() => `...${second}`, () => `${second}${fallback()}`);
  return either(
    () => `[${maybe(", ", 4)}${first}${fallback()}, ${last()}]`,
    () => `{ ${word('x y 0 [L("x")]')}: ${first}${fallback()}, ${last().replace(/^(?!\.)/, "length: ")} }`,
  );
}

/** @type {(at: Place) => string} */
const binding = (at) => either(name, name, () => pattern(at, word("a b"), word("c d")));

/** @type {(at: Place) => string} */
function call(at) {
  const [awaits, yields] = [at.awaits && !below(2), !below(2)];
  const [parameters, body] = [`(${maybe(binding(plain(at)) + maybe(` = ${expression(plain(at))}`) + maybe(`, e = K(() => ${name()}++)`))})`, block({ ...plain(at), awaits, yields })];
  const made = `(${awaits ? "async " : ""}${yields || below(2) ? `function${yields ? "*" : ""} ${parameters}` : `${parameters} =>`} { ${body} })(${maybe(iterable())})`;
  const ask = () => `it.${word("next next next return throw")}(N())`;
  const step = () => `try { L(${awaits ? either(() => `await ${ask()}`, () => `void ${ask()}.then(L, (error) => L(E(error)))`) : ask()}) } catch (error) { L(E(error)) }`;
  const driven = yields ? `(${awaits ? "async " : ""}(it) => { ${several(2, 5, step, " ")} })(${made})` : made;
  return awaits ? `(await ${driven})` : driven;
}

/** @type {(at: Place) => string} */
function instance(at) {
  const value = () => expression(plain(at));
  const member = word("this.#p this.x super.y this.#q");
  const base = `class { x = L(${value()}); get y() { return L(this.x) } set y(it) { L(it) } }`;
  const members = `#p = ${value()}; static s = L(${value()}); [L("k")] = ${value()}; get #q() { return L(this.#p) } set #q(it) { this.#p = L(it) }`;
  const use = either(() => `${member} ${word("= += ||= &&= ??=")} ${value()}`, () => `${member}++`, () => `[${member}] = ${iterable()}`);
  return `new (class extends ${base} { ${members} f() { K(() => ${member}); return [(${use}), #p in this, this.#p, this] } })().f()`;
}

/** @type {(at: Place) => string} */
function expression(at) {
  if (at.depth <= 0 || !below(4)) {
    return either(name, literal);
  }
  const value = () => expression(inner(at));
  const item = () => either(value, value, () => `...${iterable()}`);
  return either(
    () => `L(${value()})`,
    () => `K(() => ${name()}${maybe("++", 4)})`,
    () => `(${value()} ${word("+ - * / % & | ^ << >> >>> < <= > >= == != === !==")} ${value()})`,
    () => `(${value()} ${word("&& || ?? ,")} ${value()})`,
    () => `(${word("! - + ~ void typeof")} ${value()})`,
    () => `(typeof ${value()} ${word("== !==")} ${word('"undefined" "function" "number"')})`,
    () => `(${value()} ? ${value()} : ${value()})`,
    () => `(${target(at)} ${word("= = += -= *= ||= &&= ??=")} ${value()})`,
    () => either(() => `(${target(at)}${word("++ --")})`, () => `(${word("++ --")}${target(at)})`),
    () => `(${pattern(at, target(at), target(at))} = ${either(iterable, () => "O", () => `(${value()} ?? 0)`)})`,
    () => either(() => `[${several(0, 3, item)}]`, () => `${word("O.f O?.f O.f?. (O?.f) (0,O.f) O.g?.")}(${several(0, 3, item)})`),
    () => `({ ${several(1, 3, () => `${either(() => word("x: y: 1: ..."), () => `[${value()}]:`)} ${value()}`)} })`,
    () => either(() => `(${value()})?.${either(() => word("x length x.y"), () => `[${value()}]`)}`, () => `(delete ${word("O.z P.x O?.x O.g?.x")})`),
    () => `${maybe("tag")}\`\${${value()}}\\n\${${value()}}\``,
    () => (at.awaits ? `(await ${either(value, () => `Promise.${word("resolve reject")}(${value()})`)})` : "T()"),
    () => (at.yields ? either(() => `(yield ${value()})`, () => `(yield* ${at.awaits ? word("A() G() [N(),N()]") : iterable()})`) : value()),
    () => either(() => call(at), () => call(at), () => instance(at)),
  );
}

/** @type {(at: Place) => string} */
function loop(at) {
  const [label, counter] = [`l${at.depth}`, name()];
  const body = block(inner(at, "break", "continue", `break ${label}`, `continue ${label}`));
  const keeping = () => maybe(`K(() => ${counter}), `, 3);
  const head = () => either(() => `${word("let const")} ${binding(at)}`, () => `${word("let const")} ${name()}`, () => target(at));
  return `${label}: ${either(
    () => `for (let ${counter} = (${keeping()}0); ${keeping()}${counter} < 3 && F(); ${keeping()}${counter}++) ${body}`,
    () => `for (let ${counter} = 0; ${counter}++ < 3 && F(); ) ${body}`,
    () => `for (let ${counter} = 0; ; ${maybe(`${counter}++`)}) if (${counter}++ > 3 || !F()) break; else ${body}`,
    () => `for (${head()} of ${iterable()}) ${body}`,
    () => `for (${head()} in { x: 1, y: 2, 0: 3 }) ${body}`,
    () => `for ${at.awaits ? `await (${head()} of ${asyncIterable()})` : `(${head()} of G())`} ${body}`,
    () => either(() => `while (N() % 4 && F()) ${body}`, () => `do ${body} while (N() % 4 && F());`),
  )}`;
}

/** @type {(at: Place) => string} */
function statement(at) {
  const value = () => expression({ ...at, depth: Math.min(at.depth, 2) });
  const leave = () => either(() => pick([...at.jumps, "T()"]), () => pick([...at.jumps, "T()"]), () => `${word("return throw")} ${value()}`);
  const simple = [() => `L(${value()});`, () => `${value()};`, () => `K(() => ${name()});`, () => `K(() => [a, b, c, d]);`, () => `${maybe("if (N() % 2) ", 1 + below(2))}${leave()};`, () => (at.yields ? `L(yield ${name()});` : "R();")];
  if (at.depth <= 0) {
    return either(...simple);
  }
  const [nested, caught] = [() => block(inner(at)), name()];
  const handler = () => either(() => `catch ${nested()}`, () => `catch (${caught}) { ${caught} = L(E(${caught})); ${nested()} }`);
  const cases = () => ["case 0", word("default case(2)"), `case ${value()}`].map((it) => `${it}: ${statement(inner(at, "break"))}`).join(" ");
  return either(
    ...simple,
    () => loop(at),
    () => loop(at),
    () => `L(${call(at)});`,
    () => `if (${value()}) ${nested()} else ${nested()}`,
    () => `b${at.depth}: ${block(inner(at, `break b${at.depth}`))}`,
    () => `try ${nested()} ${handler()}`,
    () => `try ${nested()} ${maybe(handler())} finally ${nested()}`,
    () => `switch (N() % 3) { ${cases()} ${maybe(`let ${caught} = N(); K(() => ${caught});`)} }`,
    () => `(function (${maybe(`${caught}${maybe(` = K(() => ${name()})`)}`)}) { ${maybe(`K(() => ${caught});`)} var ${name()} = N(), ${name()}; ${block(plain(at))} })();`,
  );
}

/** @type {(at: Place) => string} */
function block(at) {
  const lines = Array.from({ length: 1 + below(3) }, () => statement(at));
  for (const declared of new Set(Array.from({ length: below(3) }, name))) {
    const line = either(() => `${word("let let const")} ${declared} = N();`, () => `let ${declared}${maybe(` = ${literal()}`)};`, () => `function ${declared}() { return ${name()} } K(${declared});`);
    lines.splice(below(6) ? 0 : below(lines.length), 0, line);
  }
  return `{ ${lines.join(" ")} }`;
}

/** @returns {string} */
export function programs() {
  const part = () => `try { L(await (async () => { ${pick([loop, statement])({ depth: 1 + below(4), awaits: true, yields: false, jumps: [] })} })()) } catch (error) { L(E(error)) }`;
  return `${PRELUDE} ${part()} await counted; R(); return [log, show([a, b, c, d])].join()`;
}
